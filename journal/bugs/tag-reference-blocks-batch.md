# A batch whose references quote other files' tags reported paid rows as conflicts

**Found by** an independent, model-run test of the clients.

**Symptom.** A bank copies the references of incoming file payments into the `ledger_reference` of its refunds. Sorted or extended, the paid batch gave conflicts.

**Cause.** `OccurrenceAssignment` took any reference in the form of a tag for the payment's own tag.

**Fix.** A reference that a row with the same accounts and amount states is no tag.

**Cost.** Two more hashes for each paid row of a batch.

**Tests.** `EditedFileTest.sortsAndExtendsBatchWhoseReferencesAreTags`.
