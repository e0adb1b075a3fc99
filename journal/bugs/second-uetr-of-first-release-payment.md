# A second UETR for a `TxId` that 0.1.0 paid was reported as paid

**Found by** an independent, model-run test of the fixes for payment files.

**Symptom.** 0.1.0 paid a `TxId`. Two messages then added different UETRs to it. Both were `ACSC`, with one payment in the ledger.

**Cause.** Only a row with the payment's details competed for its one UETR, and 0.1.0 recorded no details.

**Fix.** Where the details cannot be compared, a row competes with the others that have its own details, and the loser is paid. One competition for all of them could make
the true resend lose to another payment, and pay it twice.

**Cost.** One more claim for such a resend. A new payment with the `TxId`, accounts, amount and `EndToEndId` of one by 0.1.0, but other details, still cannot be told from
its resend. It is `ACSC` with a warning and exit code 1.

**Tests.** `EditedFileTest.paysSecondUetrOfATxIdThatTheFirstReleasePaid`.
