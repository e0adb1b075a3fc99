# The SDK could retire the last region with the whole history

**Found by** a model-run review of the [fix in the command line](stale-complete-region.md).

**Symptom.** A region returned with a gap, and a program retired the two others. The gap never closed, although the retired replicas ran with all entries.

**Cause.** Only `kestrel` checked a retirement. A backfill asked only the regions of the topology, and for proofs under its own root, which a retired ledger never reaches.

**Fix.** The voter that takes a retirement or its dry run waits up to 5 s for f + 1 voters of one remaining region to confirm the history, unless the call has `allow_incomplete_history`.
It is no precondition of a vote, since the option is not part of the signed command.

After 8 failed requests in a row, a backfill also asks the last voters of the retired regions. It asks for the newest missing range, under the root at that range's end, and proves that root from its own newer entries.
Those voters get an address and no access, so [a retired region still reads nothing](retired-region-still-served.md). The messages are those of 0.2.0.

**Cost.** A retirement and its dry run each wait for a flush. A replica has one request at a time open to a retired region, which serves only the replicas that it knew; later ones fetch from those.

**Tests.** `HandoverTest.historySurvivesTheRetirementOfItsLastRegionThroughTheSdk` and `backfillFetchesFromARetiredRegion`. `RegionCommandsTest` covers the option on real replicas.
