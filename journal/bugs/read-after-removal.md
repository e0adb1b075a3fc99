# A removed auditor read a balance from after its removal

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** In a session that it shared with a bank, it asked for a balance at a future ledger size, and got it after it had been removed.

**Cause.** A read kept the permissions of its start. A revocation ended only the reads that were charged to the revoked principal, and a shared read can be charged to any.

**Fix.** If a session has lost a key since a read began, the read starts again instead of answering. Taking the permissions again after each wait would have missed the waits for a checkpoint and for a worker.

**Cost.** A read is repeated after a revocation in its session.

**Test.** `ApiAuthorizationTest.readThatWaitsLosesTheRightsOfAKeyThatIsRevokedMeanwhile`.
