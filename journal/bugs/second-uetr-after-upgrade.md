# A second UETR counts as paid if 0.2.0 added the first

**Closed in 0.4.0** by [payments with two keys](../bank-migration.md). By default a `TxId` names one payment, so a transaction with its `TxId`, content and details is that payment. For a bank that reuses `TxId`s it is held. Test: `MigratedBankTest.paysSecondUetrAfterTheSecondReleaseAddedTheFirst`. The rest describes 0.3.0.

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** A new payment with the same `TxId` and content is `ACSC`, with a warning, and is not paid.

**Cause.** 0.2.0 recorded no claim for the added UETR, so the new one wins it in `RowSubmitter`.

**No fix is possible.** The resend of 0.2.0 submitted the recorded `TxId` again, so a search of the feed finds nothing: the ledger is the same without that resend.
There, the same message is the first resend with a UETR, and paying it would pay twice. `pending` is wrong there too: the manual of 0.2.0 promises that resend `already_settled`, and no later run could learn more.
The exit code is 1, and `StsId` names the earlier payment.

**Tests.** `EditedFileTest.paysSecondUetrAfterTheSecondReleaseAddedTheFirst` is expected to fail.
