# A conflict of the TxId consumes the new UETR

**Closed in 0.4.0** by [payments with two keys](../bank-migration.md). This is now the rule of the ledger in every interface: each key of a recorded transfer keeps its answer, and the result asks for two new IDs. Test: `EditedFileTest.paysConflictingTransactionOnceBothIdsAreNew`. The rest describes 0.3.0.

An independent, model-run test of payment files found it: February's rent reused January's `TxId` with a new UETR, and was rejected. With a new `TxId` it is still rejected, although 0.2.0 pays it.

The rejected run claims the UETR for January's payment, since it may be a resend with a later date or rewritten details.

Failed attempt: record no claim if the details differ. That pays February, but `PaymentFileModelTest` then finds a double payment at seed 136.
A resend with rewritten details that adds a UETR, and then changes its `TxId`, sends the same messages as the corrected rent. A rejection is the lesser harm, so the claim stays, and the result says that both IDs must be new.
No rule can do both: the two histories have the same three messages, and need one payment and two.
The rejection itself is true in both: the UETR is recorded, so no run can pay under it. `pending` would never end.

Test: `EditedFileTest.paysUetrWhoseConflictingTxIdIsCorrected` is expected to fail. `paysNoResendThatKeepsTheUetrOfAConflict` covers the double payment.
