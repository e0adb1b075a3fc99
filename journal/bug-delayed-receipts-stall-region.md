# One bank's delayed receipts stall its region for a second (open)

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** When 30 sessions per replica resume reading after blocks of 35 KB entries, another bank waits up to 1.25 s and the leader changes.

**Cause.** By reading, `ProofQueue` takes the newest 32,768 entries to be in memory, where only 12 MiB are, and proves them on the replica thread.

**Fix.** Not tried yet: ask the store for its first position in memory.

**Tests.** None yet.
