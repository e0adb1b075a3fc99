# Replacements drop entries while another region's store is down

**Found by** an independent, model-run test of the archive.

**Symptom.** One region's store was down, so the voters of another deleted nothing. That region then replaced its four voters. Every old disk was released, and the entries below its floor were left only in its own archive. Nothing was lost.

**Cause.** Only a deletion asks the other regions. The ledger's floor rises by records alone, a joiner fetches nothing below it, and a handover accepts a read-back of the region's own archive.

**Open.** No fix was tried. The release of a disk with entries below the floor could need the confirmations that their deletion needs.

**Test.** `ReplacementDuringStoreOutageTest`, an expected failure.
