# After a conflict of its TxId, a resend that added a UETR was paid again

**Found by** an independent, model-run test of [an earlier fix](two-uetrs-one-payment.md), which caused it.

**Symptom.** A payment without a UETR, a rejected transaction that reused its `TxId`, and a resend of the first with a UETR moved the money twice.

**Cause.** The rejected transaction won the claim for the payment's one added UETR, so the true resend counted as a new payment.

**Fix.** Only a row with the payment's details competes for that claim.

**Cost.** A payment of 0.1.0 has no details, so every UETR with its `TxId` and amount counts as a resend.

**Tests.** `EditedFileTest.recognizesAddedUetrAfterAConflictWithTheTxId`.
