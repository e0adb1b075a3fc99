# Without any quorum, a read blamed a lagging replica

**Found by** an independent, model-run test that followed the manual as a newcomer.

**Symptom.** With two of four voters of the only region down, `account balance` ended after 30 s with `BEHIND: this replica has executed its cluster's height=71`.

**Cause.** A new connection accepts nothing until a quorum confirms its configuration. Its timeout reported one replica's last failure, not what the session knew of the region.

**Fix.** If no region can certify a read, the timeout reports that outage, with its code and the number of voters that accept writes.
The read still waits for its timeout, since it succeeds if the quorum returns. A stale answer is impossible: removed voters could have signed it.

The first version also hid why another region could not answer, which `ReadAfterRestartTest` showed. With several regions, the error now has both.

**Cost.** None.

**Test.** `ReadTest.newConnectionNamesTheLostQuorumOfItsOnlyRegion`.
