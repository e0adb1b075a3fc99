# A transaction that failed under 0.2.0 was paid by a resend with a new TxId

**Found by** an independent, model-run test of the clients.

**Symptom.** Under 0.2.0, a transaction failed, was resent with its UETR and a new `TxId`, and was replaced. A form with only that `TxId` was then paid beside the replacement.

**Cause.** The [search for added IDs](released-added-uetr-paid-twice.md) skipped failed entries.

**Fix.** They count for a transaction without a UETR. A replacement has a new UETR, so it is still paid.

**Cost.** The replacement of such a failure needs `--skip-history` if it has no UETR and the same `EndToEndId`.

**Test.** `EditedFileTest.sendsNoTxIdThatTheSecondReleaseAddedToAFailedTransaction`.
