# A held-back resend is paid again once it drops its UETR (open)

**Found by** an independent, model-run test of the clients, among 15,638 histories of resends.

**Symptom.** 0.2.0 pays a `TxId`, and answers a resend that adds a UETR. This version holds back a form with that UETR and a new `TxId`, but pays a fourth form with only the new `TxId`.

**Cause.** A [held-back transaction](bug-released-added-uetr-paid-twice.md) uses up none of its IDs, so the fourth form equals a recurring payment.

**Fix.** Not tried: record a claim that derives from the held-back `TxId`, and hold back each transaction that finds it.

**Test.** `EditedFileTest.sendsNoResendThatKeepsOnlyTheTxIdOfAPendingTransaction` is expected to fail.
