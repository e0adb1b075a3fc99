# No group's file worked after a recovery

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** `group get`, `submit` and `sign` rejected the file of a kept group for its network ID. A replacement with a new ID would have settled again.

**Cause.** Each of them required the current network ID, although the terms do not contain one.

**Fix.** A read accepts any network of the lineage. A submission with earlier signatures is only looked up: it gives the kept outcome, or `ROLLED_BACK`.
Signing moves the file to the new network with the same ID and terms, and drops the earlier signatures.

**Cost.** None.

**Test.** `RecoveredBankTest.readsAndRepeatsAKeptGroup` and `settlesALostGroupOnceItIsSignedAgain`.
