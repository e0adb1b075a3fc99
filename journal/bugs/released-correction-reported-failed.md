# The resend of a correction that 0.2.0 paid was reported as failed

**Found by** an independent, model-run test of the clients.

**Symptom.** A transaction without a UETR failed, and 0.2.0 paid it once it had a UETR. Its resend without the UETR was `RJCT`, which invites a second payment under new IDs.

**Cause.** `ResendSearch` looked for a [settled correction](corrected-payment-resend-rejected.md) only if the failed entry had a UETR.

**Fix.** It looks for one before it reports any earlier failure of a transaction without a UETR. A correction by 0.1.0 has no details hash, so nothing links it to the `TxId`.

**Cost.** The repeat of such a failed transaction reads the bank's feed.

**Test.** `EditedFileTest.recognizesResendOfFailedTransactionThatTheSecondReleasePaidWithAUetr`.
