# An edited row was paid again if 0.1.0 had paid only the second of two equal rows

**Found by** a model-run review of the fixes for edited batches.

**Symptom.** A run of 0.1.0 is interrupted after its later request was recorded, but not the earlier one. Both rows are then edited, and both were paid.

**Cause.** The search for paid rows that the file lacks tried only the first missing occurrence of each entry. That release recorded no claim that would show the others.

**Fix.** An ID cannot be inverted, so the search needs a bound. The first fix tried 16 more occurrences, and missed a row after a longer gap.
The exact bound is the window of 0.1.0: it sent a row only once the row 16,384 before it was recorded. `OccurrenceSearch` tries that many for each distinct content in the feed.
It omits what 0.1.0 cannot have paid as a removed row: failed, tagged and claimed entries, counters, and the file's own IDs. A name with a claim needs no such search.

| rejected option | reason |
| --- | --- |
| Omit version 4 IDs, as most applications use | 1 in 64 hashes has that form. |
| Bound the gap by the file's size | The edit may have removed rows. |
| `pending` beyond a number of hashes | It stops every batch of a bank that also uses the SDK. |
| Search only the latest 500 contents of each kind | It took 3.8 s instead of 10.9 s below, but paid a row again once 500 other contents had followed it. |

**Cost.** A new name takes 16,384 hashes for each distinct content that the bank has paid through the SDK, the gateway or 0.1.0. With `--skip-history` it tries gaps of up to 16.
With 10,000 distinct amounts, a batch took 10.9 s and 38 CPU-seconds, against 2.7 s and 6 with that option: one run each, on 9 busy cores.

**Tests.** `EditedFileTest.sendsNoEditedRowsOfWhichTheFirstReleasePaidOnlyTheSecond` and `sendsNoEditedRowThatTheFirstReleasePaidAfterManyUnpaidOnes`.
