# With a state file, refusals starve an overloaded connection (partly open)

**Found by** an independent, model-run load test.

**Symptom.** An SDK client with a state file got almost no receipts under overload, and many transfers ended as unknown. Without the file it kept saving.

**Cause.** A refusal makes five look-ups in the sent IDs. Each checked the files for new records and for damage, with several system calls, under one monitor and mostly on the connection's thread.

**Fix.** `IdLog.runLookupBatch` lets one thread's look-ups share that check. A batch is one tick's refusals, one run of the callbacks after a sync, or one refusal at the limit of outstanding transfers.

**Why a refusal stays true.** A sender syncs its ID and then looks for refusals; those look-ups are never batched. A refusal is synced, and then looks for the ID. Each append invalidates the batches of its log, so that look-up still reads the files after the sync.
A submission from a callback invalidates its thread's batch, so its refusal's sequence number is read after it began. A result of "damaged" is never reused.

**Measured** with four replicas and the client on 2 shared cores of a busy machine. The client offers 20,000 transfers/s for 15 s, and then 150,000 for 30 s. The runs did not alternate.

| version | saved in the last 20 s of overload | unknown |
| --- | --- | --- |
| before | 7,168 | 18,432 |
| after | 213,337 | 4,260 |
| after | 319,488 | 0 |
| after, with 10 stack samples a second | 146,432 | 12,288 |

**Open.** Receipts still pause for over 5 s, and take up to 25 s. Most samples of the connection's thread are still in refusals: their look-ups, and the monitor, which the application's thread also takes.
Not tried: deciding refusals on a worker, and a bound on the refusals per tick.

**Test.** `lookupBatchRereadsTheFilesOnlyAfterItsOwnSyncOrAnInvalidation` in `SentIdsTest` covers the batch. No test covers the throughput.
