# A backup of another history left entries and IDs in the restored replica

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A replica was restored from a rehearsal's backup with the same genesis, noticed the conflict and reported a whole history. It then took the rehearsal's IDs for duplicates.
If the backup was longer than the ledger, a later jump made its further segments visible instead of saved transfers.

**Cause.** The index was filled from the restored entries before the backfill had compared them, and a rebuild deletes no ID. The backfill compared only the nodes before each gap, since a diverged execution leaves nothing after one.

**Fix.** The backfill compares every node of each range proof. Each stored subtree is the sibling of one with a gap, so all are verified once no gap is left.
Until then the index takes only entries that this process has fetched or that it already covers for its own cluster.

**Cost.** A restored replica, or a joiner that restarts, indexes its earlier entries after the backfill instead of during it.

**Test.** `ForkedBackupTest`.
