# On a busy machine, a failed read did not name its cause

**Found by** `conformance.test.ts` on 2 cores.

**Symptom.** `account balance` said "no answer within timeout; check that the replicas run". They ran, and were behind the ledger that the client had verified.

**Cause.** As for [a submission](submit-without-outcome.md): the command waited only 1 s longer than the SDK's deadline, which starts once the connection's thread runs the call.

**Fix.** The commands of banks and auditors wait up to a minute longer for the SDK's own error. Starting the deadline in the caller would have given a slow start less time to succeed.

**Cost.** Such a command ends later by the delay of that thread.

**Test.** `TimeoutOptionTest`.
