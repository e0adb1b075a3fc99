# Restarted voters released a cancelled learner without a read-back

**Found by** an independent, model-run reading of the [read-back before a release](release-without-disk-read-back.md), and confirmed in the simulator.

**Symptom.** A learner was paused and then cancelled, and the voters restarted. One segment then had unnoticed damage on every voter that stored it. The learner resumed and reported that it could be switched off. A real learner [misses its cancellation](absent-learner-never-released.md) during a pause; there the trigger is one that has executed it, and asks after the restart.

**Cause.** `DepartureTracker` kept a cancelled learner only in memory, and a voter confirmed its history at once to anyone of whose departure it had no record. A snapshot, a ninth cancellation, or an admission and its cancellation within one tick hid a departure in the same way.

**Fix.** A requester that is neither listed nor has a record needs a read-back too. All such requesters share one, which starts at the first request. A restart, a snapshot, and each member that leaves the list without a read-back discard it. A new voter's backfill counts as that read-back, so replacements do not prolong it.
A voter whose last cut is over a minute old confirms nothing to them, since it may have missed both the admission and the cancellation.

Two options were rejected. A stored record of each cancellation misses those that a snapshot skips. A read-back for each new key lets a stranger keep the disks busy for ever.

**Cost.** No format or message changes. A stranger can cause one read-back per voter after each of those events, for about 40 minutes at 500 GB, and a removal's own read-back starts after it. A former voter that restarts can wait that long to report its release again.

**Test.** `DiskReadBackTest.learnerThatIsCancelledDuringAPauseIsNotReleasedByDamagedVotersThatRestarted`, and the four tests after it.
