# A transaction that was rejected for its TxId is paid once a resend adds a UETR

**Closed in 0.4.0** by [payments with two keys](../bank-migration.md). A `TxId` is a key of its payment, so every form that has it is a conflict. Test: `EditedFileTest.keepsConflictOfTxIdFinalWhenRewrittenResendAddsUetr`. The rest describes 0.3.0.

**Found by** an independent, model-run test of the clients.

**Symptom.** A transaction without a UETR reused another payment's `TxId`, and was `RJCT`. Its replacement with new IDs was paid, and so was a resend of the rejected message that added a UETR.

**Cause.** The rejection recorded nothing, and a `TxId` need not be unique beside a UETR.

**Partial fix.** The rejection first records the claim `conflict`, whose ID comes from the `TxId`, the content and the details. Without its receipt, the row is `pending`.
A resend that finds the claim records its UETR as an alias of it, and pays nothing.

**Cost.** One claim for each such rejection, and one look-up for each page of transactions with both IDs. Adding a UETR no longer corrects such a conflict.

**What remains.** The resend is paid if its date or details differ too, or if an earlier release rejected the transaction. It then equals a new payment of a bank that reuses its `TxId`s beside UETRs.
It is also paid if its run began before the rejection. Competing for the claim would close that, at one more entry for each payment with a reused `TxId`, and has not been tried.

**Tests.** In `EditedFileTest`: `keepsConflictOfTxIdFinalWhenResendAddsUetr` and `reportsConflictOfTxIdOnlyOnceItIsRecorded`. `keepsConflictOfTxIdFinalWhenRewrittenResendAddsUetr` is expected to fail.
