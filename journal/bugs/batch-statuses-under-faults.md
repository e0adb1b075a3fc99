# Batch rows had wrong statuses after an outage, a kill or a delayed request

**Found by** `PaymentFileModelTest`, once it drew trailing zeros and moved amounts between rows.

| symptom | cause | fix |
| --- | --- | --- |
| On a stale ledger, or beside a concurrent run, 2027.10 is `already_settled` with the entry of 2027.1. | No assignment had seen that entry, and the details compared as equal. | A row with fractions is `pending` there unless the whole tag matches. |
| A paid row is a `conflict` in a file that lacks other rows. | Its payment arrived between the assignment and the check that the earlier file is finished. | That check counts only payments that the assignment saw. |
| After a kill, a row with a `ledger_reference` stays `pending` in a copy that a spreadsheet saved. | Its claim has the lost zeros. | A batch row without trailing zeros may use a claim with its details. |

**Cost.** In an outage, more paid rows are `pending`.

**Tests.** `EditedFileTest.reportsNoUnpaidPeriodAsPaidOnStaleLedger`, `PaymentFileModelTest.rejectsNoRowWhosePaymentArrivesDuringTheRun` and `EditedFileTest.paysClaimedBatchRowWhoseTrailingZerosASpreadsheetDropped`.
