# A copy of a payment that 0.2.0 made with a reused TxId was paid again

**Found by** an independent, model-run test of the clients.

**Symptom.** 0.2.0 paid two UETRs with one `TxId`, and answered a resend of the second with a new `TxId`. A third form with only that `TxId`, and the same date and details, was paid again.

**Cause.** 0.2.0 recorded no claim for the reused `TxId`, so the [search for added IDs](released-added-uetr-paid-twice.md) required equal details. It salted their hash with the UETR, but the recorded salt was the `TxId`.

**Fix.** For a transaction without a UETR, `AddedUetrSearch` tries the ID of each pacs.008 entry as the salt. It does so only if an earlier version paid equal content on or after the transaction's settlement date.

**Cost.** Such a message reads the feed once more, and takes a hash for each such row and entry. Beyond 100 million, it is `pending` until it is split.

**Test.** `EditedFileTest.sendsNoTxIdThatTheSecondReleaseAddedToAPaymentWithSharedTxId`.
