# One valid read stopped every replica that it reached

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** `GetLinkedEntries` with `merge_ranges` and an older `checkpoint_size` made the replica exit with an `IllegalArgumentException`. Failover stopped all four in about a second.

**Cause.** `ProofPage` compared only a range's first position with the checkpoint, and a merged range can end beyond it. An unexpected exception of any call was fatal.

**Fix.** The range's last position is checked. An unexpected exception in a call's step is logged as `call_defect`, and fails that call. It stays fatal if it is an invariant violation or an I/O error, or if the step was changing the pools or agreement. The simulator fails every test in which `call_defect` occurs.

**Cost.** None.

**Test.** `ApiReadTest.linkedRangeThatCrossesTheNamedCheckpointFailsTheCall`, `CallTest` and `ApiFieldFuzzTest`.
