# Reservations, groups and absences had wrong statuses

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A resend reported an ended reservation as open. A settled group was `RJCT`. A commit of 0.01 counted as paid. A pacs.028 got `NOOR` from a stale read.

**Cause.** A reservation counted as this run's own by its deadline, and its end was not read. Files and reports had two mappings of results, and neither knew every success. One branch returned before the check for a current read.

**Fix.** The end of a reservation is always read. `TransactionStatus.createRecorded` is the one mapping, and a partial commit has a count of its own. Every absent UETR needs a current read.

**Cost.** A current read for each reservation that a message makes.

**Test.** `Iso20022Test.reportsAPartialCommitAsUnpaid`, `resendWithAFixedDeadlineReportsTheEnd` and `reportsASettledGroupAsSettled`; `FollowUpProgressTest.staleReadProvesNoAbsence`.
