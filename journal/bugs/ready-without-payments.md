# A gateway was ready although it could not pay

**Found by** an independent, model-run test of the gateway.

**Symptom.** `/readyz` answered 200 with a revoked key, a suspended bank or an unwritable state file.

**Cause.** `checkWritable` used only the voters' reports on their region.

**Fix.** It also asks the voters to accept the bank and its key. After a failed write of the state, it tests the store until that works.

**Cost.** One signature per check, at most 10 a second. A suspended bank's gateway is not ready, although it still reads.

**Test.** `ClientSimulationTest.isNotWritableWhileTheBankIsSuspended` and `StateStoreTest.isNotWritableUntilAFailedStoreWorksAgain`.
