# One bank's delayed receipts stall its region for a second

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** When 30 sessions per replica resume reading after blocks of 35 KB entries, another bank waits up to 1.25 s and the leader changes.

**Cause.** `ProofQueue` took the newest 32,768 entries to be in memory, where only 12 MiB are, and proved them on the replica thread.

**Fix.** It asks the store for its first position in memory. Older receipts take their principal's turns at a worker for clients, not at those that serve peers' fetches.

`UndoBudget` makes the same assumption, and keeps it. It runs on a worker, and 32,768 entries are at most 256 blocks. With the true position it would refuse balances that the index has yet to reach.

**Cost.** Receipts that have left the memory queue behind their principal's feed and retries.

**Tests.** `ApiMemoryTest.provesADelayedReceiptOnAWorkerOnceLargeEntriesHaveEvictedIt`.
