# The resend of a payment that 0.2.0 made with a reused TxId was rejected

An independent, model-run test of payment files found it: 0.2.0 paid two UETRs with one `TxId`, and the second was `RJCT` when resent with a new `TxId`.

The details hash is salted with the original `TxId`, for which 0.2.0 recorded no second claim. That `TxId` is the ID of an earlier entry, so `ResendSearch` tries each of them.
Reporting the details as not comparable would have answered `ACSC` for another payment under a reused UETR.

Cost: a second read of the feed, and a hash for each such row and entry. Beyond 100 million, the run fails before it sends anything.

Test: `EditedFileTest.recognizesResendOfSecondReleasePaymentWithSharedTxId`.
