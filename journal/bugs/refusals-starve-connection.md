# With a state file, refusals starve an overloaded connection

**Found by** an independent, model-run load test.

**Symptom.** An SDK client with a state file got almost no receipts under overload, and many transfers ended as unknown. Without the file it kept saving.

## Causes

| cause | fix |
| --- | --- |
| A refusal made five look-ups in the sent IDs, and each checked the files with several system calls. | `IdLog.runLookupBatch` lets one thread's look-ups share that check. A repeated look-up is gone. |
| One tick refused the whole backlog, and one task completed all refusals of a sync: seconds without reading a socket. | `RefusalQueue` runs both steps in slices. |
| The application's thread held the log's monitor for its system calls and its searches of the archive. | Both run outside it. |
| A submission that was refused at the limit had no start time. So it was overdue at once, and ended as unknown if its sync took 300 ms. | Its timeout starts. |
| Each refusal at the limit counted as outstanding until its sync, which kept the connection at the limit. | Refusals that wait for the store have an allowance of their own, as large as the limit. |
| Each tick scanned all outcomes that waited for the store: 17% of the thread. | It scans only after the earliest deadline. |

**Why a refusal stays true.** A sender syncs its ID and then looks for refusals; those look-ups are never batched. A refusal is synced, and then looks for the ID. Each append invalidates the batches of its log, so that look-up still reads the files after the sync.
A submission from a callback invalidates its thread's batch, so its refusal's sequence number is read after it began. A result of "damaged" is never reused.

## Measurements

Four replicas and the client shared 2 cores of a busy machine. The client offers 20,000 transfers/s for 15 s, and then up to 150,000 for 30 s. These are single runs, in this order, and each row adds to the one above.

| version | saved in the last 20 s of overload | longest pause of the receipts, s | unknown |
| --- | --- | --- | --- |
| the first report | 7,168 | | 18,432 |
| shared file checks | 95,232 | over 9 | 16,384 |
| slices, and look-ups outside the monitor | 270,535 | 3.0 | 315,058 |
| the start time | 197,556 | over 7 | 0 |
| waiting refusals do not count at all | 372,056 | 2.2 | 28,159 |
| their allowance is limited; no scan per tick | 652,074 | 2.3 | 0 |

Slices alone made the unknown outcomes worse, which revealed the missing start time. Without any limit on the waiting refusals, the application produced them faster than the connection ended them, and they reached their deadline.
The remaining pauses include the client's serial collector, which stopped it for up to 1.1 s.

**Tests.** `RefusalBacklogTest`, and `lookupBatchRereadsTheFilesOnlyAfterItsOwnSyncOrAnInvalidation` in `SentIdsTest`. No test covers the throughput.
