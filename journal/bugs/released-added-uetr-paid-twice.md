# A resend with only the ID that 0.2.0 had seen in a resend was paid again

**Closed in 0.4.0** by [payments with two keys](../bank-migration.md). Both histories are held, and `--new-payment` decides. Test: `MigratedBankTest.sendsNoRewrittenResendOfATxIdWhoseHashIsAUetr`. The rest describes 0.3.0.

**Found by** a model-run review of the fix for [added UETRs](added-uetr-paid-twice.md).

**Symptom.** A `TxId` is paid, and 0.2.0 answers a resend that adds a UETR. A third form, with that UETR and another `TxId` or none, was paid again.
So was a third form with only the new `TxId` of a resend that had kept its UETR.

**Cause.** 0.2.0 recorded nothing for the resend, so no ID leads to the payment.

**Fix.** `AddedUetrSearch` compares each transaction that has only new IDs with the payments that precede the bank's upgrade claim, and [later ones of 0.2.0](second-release-runs-after-upgrade.md). If one has its accounts, amount and `EndToEndId`,
and the other kind of ID, the transaction is `pending`, and uses up none of its IDs. A payment whose added UETR is claimed stops matching.
The first fix also required equal details and dates, and covered only UETRs. It paid a resend of the next day.

**Cost.** One claim for each bank. A message with new IDs reads the bank's feed.
A bank that starts or stops using UETRs needs `--skip-history` for a recurring amount with a fixed `EndToEndId`. That includes 0.2.0's advice to give a new UETR to a conflict with a `TxId` of 0.1.0.

**No fix is possible for the rest.** A version 4 ID without a claim is a UETR, or the hash of 1 in 64 `TxId`s. Let X be such a hash of T; the `TxId` `T1` is an example.

| | the release paid | the message with the new UETR U and a later date is | it must be |
| --- | --- | --- | --- |
| 1 | `TxId` T, and 0.2.0 answered a resend with T and U | a resend | unpaid |
| 2 | UETR X | next month's payment | paid |

The ledgers and the messages have the same bytes. History 2 is the ordinary use of UETRs, so `pending` would stop the recurring payments of every such bank.
The same holds with the kinds exchanged, where history 2 is the ordinary use of `TxId`s. Such a payment therefore matches only if 0.2.0 recorded equal details for it, which include the date.

**Tests.** In `EditedFileTest`: `sendsNoUetrThatTheSecondReleaseMayHaveAdded`, `sendsNoRewrittenResendWithAUetrThatTheSecondReleaseAdded`, `sendsNoResendWithAnAddedUetrAndADateAfterTheUpgrade`
and `sendsNoTxIdThatTheSecondReleaseMayHaveSeenInAResend`. `paysRecurringTransactionThatAReleasePaidUnderAnotherUetr` is history 2. `sendsNoRewrittenResendOfATxIdWhoseHashIsAUetr` is expected to fail.
