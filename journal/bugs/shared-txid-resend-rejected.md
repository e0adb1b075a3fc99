# Resends that use another payment's TxId were rejected as duplicates

**Found by** an independent, model-run test of payment files (the first row), and by `PaymentFileModelTest` once its payments shared their `TxId`s.

| symptom | cause | fix |
| --- | --- | --- |
| A paid transaction takes another payment's `TxId`, and then drops its UETR: `AM05`. | The `TxId` led only to its first payment. | The resend records a claim whose ID comes from the `TxId`, the content and the details. |
| A killed form and the paid form have two shared `TxId`s, and a third form gets `AM05`. | A UETR had one claim for a shared `TxId`, so the payment's salt was lost. | These claims form a chain. |
| A failed transaction with a shared `TxId` drops its UETR: `AM05` instead of its reason. | The search of the feed skipped failed entries. | They count if the `TxId` leads to another payment. |

**Cost.** One claim for each such form.

**Tests.** In `EditedFileTest`: `recognizesResendThatKeepsOnlyTheTxIdOfAnotherPayment`, `recognizesResendWhoseKilledFormSharedAnotherTxId` and `reportsFailureWhenResendWithSharedTxIdDropsUetr`.
