# A held-back resend is paid again once it drops its UETR

**Closed in 0.4.0** by [payments with two keys](../bank-migration.md). A transaction without a UETR is held beside any equal payment from before the migration, so no link is needed. Test: `MigratedBankTest.sendsNoResendThatKeepsOnlyTheTxIdOfAPendingTransaction`. The rest describes 0.3.0.

**Found by** an independent, model-run test of the clients, among 15,638 histories of resends.

**Symptom.** 0.2.0 pays a `TxId`, and answers a resend that adds a UETR. This version held back a form with that UETR and a new `TxId`, but paid a fourth form with only the new `TxId`.

**Cause.** A [held-back transaction](released-added-uetr-paid-twice.md) uses up none of its IDs, so the fourth form equals a recurring payment.

**Fix.** A held-back transaction with both IDs records a `pending` claim, whose ID derives from its `TxId`, accounts, amount and `EndToEndId`. A transaction without a UETR that finds the claim is also searched for as if it had one. Both IDs stay unused, so `--skip-history` still pays a new payment.

**Cost.** One claim for each such transaction, and one more look-up for each page of transactions without a UETR.

**Limit.** A run that stops before the claim, as on a stale ledger, leaves no link between the two IDs. The fourth form then still equals a recurring payment, and is paid.

**Test.** `EditedFileTest.sendsNoResendThatKeepsOnlyTheTxIdOfAPendingTransaction`, `sendsNoRewrittenResendOfAPendingTransactionAfterItsUetrIsClaimed` and `paysPendingTransactionOnceWithSkipHistory`.
