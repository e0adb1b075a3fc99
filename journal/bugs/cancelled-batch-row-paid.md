# A batch row that was cancelled by an old result's ID was paid

**Found by** an independent, model-run test of payment files.

**Symptom.** The cancelled line settled under another ID, and another line was reported as cancelled.

**Cause.** Releases before 0.4.0 numbered rows with equal accounts and amounts in the file's order, and showed those IDs for pending rows. Later ones number them by their hashes.

**Fix.** Before a bank with history binds a name, it looks up the IDs of such rows. If a single call has recorded one since the migration, the file is held. Matching by position was rejected: nothing shows that the order is unchanged.

**Cost.** One look-up of the repeated rows for each new name. The other rows need a new name.

**Test.** `MigratedBankTest.holdsABatchWhoseRowWasCancelledByTheIdOfAnEarlierResult`.
