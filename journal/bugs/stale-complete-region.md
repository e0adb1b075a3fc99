# An added region became active without the history, and lost its only source

**Found by** an independent, model-run test of clients' histories, and one of the operator's tools.

**Symptom.** A pending region's replicas were down during 150,000 transfers, and it became active while they backfilled. Once the old region was retired, their backfill stopped for good, and the network refused all writes.

**Cause.** Activation trusted [an outdated flag](stale-complete-learners.md). Also, a backfill asks only active regions, and nothing kept operators from retiring the last one that held the history.

**Fix.** The flag's fix keeps the region pending. `region retire` and `proposal submit` refuse to retire a region unless a remaining one confirms a whole history, or `--allow-incomplete-history` is set.
The first version refused only if the retired region confirmed its own. An independent, model-run test of the fix passed it by pausing that region.
Fetching from retired regions was not tried: they would have to stay known peers, and to prove entries against a tree that they never held. The check is the command line's; a program that submits its own retirement does not get it.

**Cost.** A retirement opens a connection to each region. The check takes 10 s if no remaining region confirms.

**Test.** `HandoverTest.pendingRegionWaitsForReplicasThatFellBehind`, and `RegionCommandsTest.onlyRegionWithTheWholeHistoryIsNotRetired`.
