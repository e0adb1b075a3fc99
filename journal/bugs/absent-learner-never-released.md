# A learner that missed its cancellation was never released

**Found by** a run in the simulator, and an independent, model-run test on real processes.

**Symptom.** A learner is down, paused or cut off during `member cancel`. It keeps reporting the role of a learner, and never `can_be_switched_off`. Nothing is lost. Only the simulator delivers the cancellation after a pause.

**Cause.** Peers serve an unlisted replica only configuration proofs, and a cancellation changes no configuration.

**Fix.** A learner that has executed nothing for 5 s sends `ConfirmUnlisted` to the newest voters that it can prove, and is released by f + 1 confirmations. Their word that they do not list it would not be enough:

| the learner does not know | so |
| --- | --- |
| whether the voter has executed its admission | The voter must have executed their chain further than the learner. |
| whether it was a voter meanwhile | It erases all its epoch keys before it reports the release. |
| what its region has dropped since | The voters read back their archive as well as their disks, as for a silent removed voter. |

Serving it the cancellation would give the ledger to an unlisted replica. Keeping it listed until it reports would need a new rule, and one more command for each dead learner.

**Cost.** Any peer can cause one read-back of the archive per voter's start and per departure.

**Test.** `DiskReadBackTest`, for a release, a second admission, a listed learner, and damage to the disks and the archive.
