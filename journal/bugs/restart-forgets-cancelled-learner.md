# Restarted voters release a cancelled learner without a read-back

**Found by** an independent, model-run reading of the [read-back before a release](release-without-disk-read-back.md), and confirmed in the simulator.

**Symptom.** A learner is paused and then cancelled, and the voters restart. One segment then has unnoticed damage on every voter that stores it. The learner resumes and reports that it can be switched off.
Without the restart it does not. A loss needs damage of the same entries on all those voters, and the learner's disk as the last intact copy.

A learner that was killed instead of paused was not released in the 20 s after its start, even with intact disks: it still reported the role of a learner.

**Cause.** `DepartureTracker` keeps a cancelled learner only in memory until it asks for its release. The ledger no longer lists it, so a restarted voter finds no departure and confirms its history at once.

**Fix.** None was tried. Storing the departure at the cancellation would close it.

**Cost.** With that fix, each voter would read its disk after every cancellation, for about 40 minutes at 500 GB.

**Test.** `DiskReadBackTest.learnerThatIsCancelledDuringAPauseIsNotReleasedByDamagedVotersThatRestarted` is the expected failure, and `learnerThatIsCancelledDuringAPauseIsNotReleasedByDamagedVoters` is its control.
