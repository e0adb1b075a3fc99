# The rejection of a resend did not name its payment by 0.1.0

**Found by** an independent, model-run test of the clients.

**Symptom.** 0.1.0 pays a transaction under its UETR, and another payment uses its `TxId`. A resend without the UETR was a conflict that named only the other payment, which invites paying it again under new IDs.

**Cause.** `HistorySearch` skipped every transaction whose `TxId` was recorded.

**Fix.** It also covers those whose `TxId` leads to another payment. The result stays a conflict, since 0.1.0 recorded no `TxId`, and names the payment of 0.1.0.

**Cost.** One more read of the feed for a message with such a conflict.

**Tests.** `EditedFileTest.namesPaymentOfTheFirstReleaseWhoseTxIdAnotherPaymentUsed`.
