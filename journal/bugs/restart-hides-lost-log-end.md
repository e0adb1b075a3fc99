# One start of a replica hid its log's lost end from `recover`

**Found by** an independent, model-run test of [the fix for damaged sources](recovery-ignores-stored-entries.md).

**Symptom.** The last disk had lost its newest log file, and `recover inspect` warned of that. After one start of that replica without a quorum, it kept 4 of 46 confirmed entries with no warning.

**Cause.** A start acknowledges the damage in the log before it has fetched anything, and the recovery counted only unacknowledged damage.

**Fix.** Acknowledged damage counts until a snapshot has pruned it.

**Cost.** For about two snapshots after a replica has caught up, its disk still counts as damaged in a recovery.

**Test.** `WriteAheadLogTest.acknowledgedLossLeavesTheLogIncompleteUntilItIsPruned`.
