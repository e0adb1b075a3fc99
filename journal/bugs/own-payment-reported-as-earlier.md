# A file's only run reported its own payments as earlier ones

**Found by** an independent, model-run test of payment files.

**Symptom.** After an outage, rows were `already_settled`, with the advice to use new IDs if they are new payments.

**Cause.** Every row whose submission ended as unknown, and which the following look-up found, counted as paid by an earlier run.

**Fix.** For a row that this run may have recorded, only the entry's position and file hash decide.

**Cost.** None.

**Test.** `EditedFileTest.reportsItsOwnLatePaymentAsSettled`.
