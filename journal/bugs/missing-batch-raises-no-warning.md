# A recovery said nothing of a cut whose batch no survivor held

**Found by** an independent, model-run reading of the recovery.

**Symptom.** A surviving log had a cut that ordered another region's batch, but not that batch. Lost replicas may have confirmed its transfers. `recover prepare` voided them without a warning.

**Cause.** Only executed entries counted as evidence, and that cut cannot execute.

**Fix.** Each log reports the newest cut that it names, and the newest that it executes. If one names a cut after all that any source executes, `prepare` stops until `--accept-loss`.

**Cost.** The missing batch may have been empty, which no survivor can know. The command then stops needlessly.

**Test.** `MissingBatchRecoveryTest`.
