# A change of acceptors read no archive back

**Found by** an independent, model-run test of acceptors with archives, on real processes.

**Symptom.** Two regions had archives, and had dropped 917,504 entries. One segment was deleted from the archive of the non-acceptor. `set-acceptors` then made that region the only acceptor, and reported that saved data survives the loss of all other regions. After that loss, the audit found no copy of the segment's 65,536 entries.
When all segments were deleted instead, the voters noticed, and the command was refused until they had repaired the archive.

**Cause.** A voter confirms its archive if it knows of no damage, and the scrub needs 23 days for 500 GB. Only a retirement or a removal [started a read-back](release-without-read-back.md).

**Fix.** `DepartureTracker` lists the latest promotion or demotion as it does a retirement. A voter confirms the start of that network epoch, or of a later one, only after it has read its disk and its archive back. It repairs damage while the earlier bound still applies.
A demotion counts too, since it permits the loss of the demoted region. A comparison of the sets of acceptors was rejected: each added region would start a read-back in a network whose regions are all acceptors.

**Cost.** Every region reads back, also a non-acceptor, and the renewal waits for a majority of the acceptors: over 40 minutes for 500 GB on disk, by calculation. Ordering waits for nothing.
As after a retirement, a region confirms no size until it has read its archive back. That delays the next `set-acceptors` or retirement, and the other regions' deletions.

On real processes, the same steps now end with a passing audit. The command waited about 55 s for the repair, on a busy machine.

**Tests.** `ArchiveReleaseTest.boundRenewsOnlyAfterThePromotedRegionHasRepairedItsArchive`, `DiskReadBackTest.boundRenewsOnlyAfterTheNewAcceptorHasRepairedItsDisks` and `addedRegionStartsNoReadBack`.
