# A voter with a truncated segment reported a complete history

**Found by** a model-run test, and reproduced in the simulator.

**Symptom.** After a restart, the voter reported `history_complete` until a read found the damage. The same flag lets it confirm the history for a member whose disk is to be wiped.

**Cause.** A start only lists the sealed segments, whose names give their ranges. It looked brief because the ledger was small: at 500 GB, the scrub needs 23 days for a cycle.

**Fix.** After each start, a worker reads the trailer of every sealed file, 256 files a step. The history is complete only after that. Reading them in the store's constructor would delay the first vote by a time that grows with the ledger.

**Cost.** One small read per 65,536 entries before `history_complete`. Ordering does not wait for it.

**What remains.** Damage inside a file of the right length is found by the scrub or a read, as before.

**Test.** `StateTransferSimulationTest.replicaWithATruncatedSegmentReportsACompleteHistoryOnlyAfterItsRepair`.
