# Two concurrent commands bypassed the checks before ordering

**Found by** a model-run reading of the fixes of 0.3.0, and repeated on the ledger alone.

**Symptom.** `member add` and `auditor add` gave one key both roles. An addition left a queued removal waiting for ever.

**Cause.** A voter compared each command with its executed state, which lacked the other command. Execution checked neither condition.

**Fix.** Under rules version 3, execution fails the second command with `key_in_use` or `lowers_fault_tolerance`. Earlier rules keep their results, so old ledgers replay unchanged.

**Test.** `ConcurrentCommandTest` shows the results of both versions.
