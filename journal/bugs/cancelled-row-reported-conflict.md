# A cancelled batch row became a conflict

**Found by** an independent, model-run test of payment files.

**Symptom.** In an extended copy of its file, the row got the advice to submit it under a new name.

**Cause.** Rows were matched by their details, which a cancellation or a single transfer lacks.

**Fix.** The only row with the accounts and amount of such an entry gets its status. Several are held.

**Cost.** None.

**Test.** `EditedFileTest.cancelledRowKeepsItsStatusInAnExtendedBatch`.
