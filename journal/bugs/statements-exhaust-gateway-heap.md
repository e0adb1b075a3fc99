# Concurrent statements of large entries exhaust a gateway's heap

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** With a heap of 512 MiB, 128 calls for 4,096 entries of 35 KB end the HTTP dispatcher. The process stays and answers nothing.

**Cause.** `ReadRoutes` limited the number of reads, and each could hold 6 MiB of entries.

**Fix.** A statement reserves its largest size out of a quarter of the heap, and waits for it. An immediate 429 would have broken callers that rely on 128 open reads.
The gateway and the dashboard exit after an `OutOfMemoryError`. A reading of the other routes found these cases:

| case | fix |
| --- | --- |
| A statement of the SDK retained the entries between its own, of 35 KB each, and counted none. | Such an entry gets a proof of its own, as in a feed. |
| Retained feed entries and a batch's outcomes held their proofs and ranges. | The gateway keeps only what it prints. |
| Calls that had started before the limit on unread responses was reached all exceeded it. | A read checks it again with its response, and a submission after its body. |
| 128 self-contained receipts each held the membership history. | Two are built at once. |
| The dashboard and the metrics port kept twice the largest page per idle connection. | They write in slices, like the gateway. |

**Cost.** With a heap of 512 MiB, 22 statements of 100 entries run at once, or 4 of 4,096.

**Tests.** `GatewayTest.concurrentStatementsFitASmallHeap`, `ApiMemoryTest.statementRetainsNoLargeEntryBetweenItsOwn`, `ResponseWriterTest` and `ConcurrencyLimitTest`. The second, fourth and fifth case were not reproduced.
