# A rejected UETR was later reported as another UETR's payment

**Found by** a model-run review of the claims for added UETRs.

**Symptom.** A `TxId` is paid, and a resend adds a UETR. A transaction with that `TxId`, a second UETR and other details is rejected. With the payment's details, it was then `ACSC`: two UETRs had one payment.

**Cause.** A [rejection](conflict-consumes-new-uetr.md) makes the UETR lead to the payment, without competing for its one UETR. The result followed that claim alone.

**Fix.** Before a payment under a `TxId` is reported for a UETR, `AddedUetrCheck` reads which UETR has won it, and competes if none has. A loser is a conflict, since its ID is used up. An undecided row is `pending`.

**Cost.** Two more look-ups for a page of transactions with added UETRs.

**Tests.** `EditedFileTest.reportsNoRejectedUetrAsThePaymentOfAnotherUetr` and `paysSecondUetrAfterARejectedOneIsAcceptedAsResend`.
