# Replacements dropped entries while another region's store was down

**Found by** an independent, model-run test of the archive.

**Symptom.** One region's store was down, so the voters of another deleted nothing. That region then replaced its four voters. Every old disk was released, and the entries below its floor were left only in its own archive. Nothing was lost.

**Cause.** Only a deletion asked the other regions. The ledger's floor rises by records alone, a joiner fetches nothing below it, and a handover accepted a read-back of the region's own archive.

**Fix.** A release is a deletion. A removed voter with data below the floor waits until every other region has confirmed that floor. Nobody knows what a silent one holds, so each voter that confirms its release must have had those confirmations. A region whose store is down confirms no recorded prefix, even if its disks still have it.

**Cost.** While a region or its store is down, such disks are kept. A voter that had the confirmations before the outage still releases a silent one, unless it has restarted.

**Test.** `ReplacementDuringStoreOutageTest`, `ArchiveReleaseTest.silentVoterIsNotReleasedWhileAnotherRegionsStoreIsDown`, `ArchiveStoreCheckTest.noRegionDeletesEntriesWhileTheStoreOfARegionThatDroppedNothingIsDown`.
