# A second UETR was reported as settled, and never paid

An independent, model-run test of payment files found it: a paid `TxId` was resent with one UETR, and then submitted with another. Both were `ACSC`, with one payment.

Any number of UETRs could be claimed for a `TxId`'s payment. They compete for one claim whose ID comes from the `TxId`, and a loser is a payment of its own.
A winner whose UETR belongs to another payment does not count, or the true resend would be paid again.

Cost: one more entry when a resend adds a UETR.

Test: `EditedFileTest.paysSecondUetrThatIsAddedToTxId` and `recognizesAddedUetrAfterAnotherPaymentIsResentWithTheTxId`.
