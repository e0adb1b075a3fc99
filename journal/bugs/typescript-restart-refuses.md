# A restarted TypeScript client refused an ID that it had settled

An independent, model-run test of the verifiers found it: a transfer was saved, the process restarted, and the same call in an outage said `refused`.

**Cause.** The sent IDs were in memory only. Beyond 100,000 they moved to a Bloom filter, which by calculation also made 21% of refusals unknown after ten million transfers.

**Fix.** `stateFile` is an append-only log, synced before a request leaves. It has a default path, since without one an existing program could be either right or refused in an outage, but not both. Sorted runs index it exactly.

Processes share the log without a lock. A refusal and a sending each append a mark and then read the log, so one sees the other. A suspended bank's ID is refused only once f + 1 voters have answered its look-up.

Rejected designs: LMDB has a write lock, which a paused process keeps. SQLite is not in Node 20. Rotating the log needs a lock too.
The first index wrote one run at a time. At ten million IDs a refusal then took 4.4 s, because it scanned all that had been appended during a long merge. With runs of different lengths written side by side, it took 32 ms.

**Cost.** On a busy, shared machine, calling `SentIds` directly:

| operation | cost |
| --- | --- |
| making one ID durable | 2.2 and 4.3 ms at the median of two runs; 5.4 and 12 ms at p99 |
| ten million IDs, 1,000 at a time | 22 µs of CPU each, index included; 115 MiB of memory at the peak |
| refusing 1, 1,024 and 10,000 new IDs after that | 9 ms, 0.55 s and 2.0 s; all were refusable |

A call waits 1 s for that decision, so thousands of IDs with one deadline can be unknown with so large a file. The files grow by about 74 bytes per transfer.

**Test.** `bank-client.test.ts` and `sent-ids.test.ts`. The conformance scenarios restart this client without `resubmitTransfers`.
