# A resend of a payment of 0.1.0 was paid again after another transaction reused its TxId

**Found by** a model-run review of [an earlier fix](second-uetr-of-first-release-payment.md), which caused it.

**Symptom.** 0.1.0 pays a `TxId`. A transaction with other details reuses it, with a UETR. The true resend, with another UETR, was then paid.

**Cause.** Only rows with equal details should compete for the payment's UETR. The claim's ID came from the text of the details, which `SubmissionWindow` had already dropped, so all rows shared one claim.

**Fix.** `AddedUetrClaims` uses the hash of the details, which the row keeps.

**Tests.** `EditedFileTest.paysNoResendOfTheFirstReleaseAfterAnotherPaymentReusedItsTxId`.
