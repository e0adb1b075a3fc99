# A file reported a paid transaction as failed

**Found by** an independent, model-run test of payment files.

**Symptom.** Release 0.1.0 failed a UETR with a `TxId`, and 0.2.0 paid a resend with the `TxId` alone. A file answered the first form with a final `RJCT`, whose next step is new IDs.

**Cause.** The `TxId` was dropped beside any UETR from before the migration.

**Fix.** It is kept if the UETR failed, and the `TxId`'s payment settled and may be this one. The answer is then the conflict that JSON gives.

**Cost.** None.

**Test.** `MigratedBankTest.failedUetrHidesNoPaymentOfItsTxId`.
