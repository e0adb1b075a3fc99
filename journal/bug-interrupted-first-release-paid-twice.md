# An edited row was paid again if 0.1.0 had paid only the second of two equal rows (open)

**Found by** a model-run review of the fixes for edited batches.

**Symptom.** A run of 0.1.0 is interrupted after its later request was recorded, but not the earlier one. Both rows are then edited, and both were paid.

**Cause.** The search for paid rows that the file lacks tried only the first missing occurrence of each entry. That release recorded no claim that would show the others.

**Fix.** An ID cannot be inverted, so the search needs a bound. The first fix tried 16 more occurrences, and missed a row after a longer gap.
The exact bound is the window of 0.1.0: it sent a row only once the row 16,384 before it was recorded. `OccurrenceSearch` tries that many for the distinct contents in the feed.
It omits what 0.1.0 cannot have paid as a removed row: failed, tagged and claimed entries, counters, and the file's own IDs. A name with a claim needs no such search.

| rejected option | reason |
| --- | --- |
| Omit version 4 IDs, as most applications use | 1 in 64 hashes has that form. |
| Bound the gap by the file's size | The edit may have removed rows. |
| `pending` beyond a number of hashes | It stops every batch of a bank that also uses the SDK. |

**Failed attempt.** Searching every content was exact, but took 3 ms of CPU time for each: with 10,000 distinct amounts, 10.9 s instead of 2.7 s, in one run each on 9 busy cores.
A million payments of the SDK would add 50 CPU-minutes to every new name, also at a bank that never ran 0.1.0.

**Cost.** Of every 350,000 candidates, the search takes the latest 500 contents of three categories, or by calculation up to 4.5 CPU-seconds. With `--skip-history` it tries gaps of up to 16.

**Still open.** A row after a gap of over 16 is missed once 500 later contents of its category follow it. Random UUIDs displace only the 1 in 64 IDs that have their form.

**Tests.** `EditedFileTest.sendsNoEditedRowsOfWhichTheFirstReleasePaidOnlyTheSecond` and `sendsNoEditedRowThatTheFirstReleasePaidAfterManyUnpaidOnes`.
`findsEditedRowAfterManyUnpaidOnesDespiteLaterFilesOfTheFirstRelease` is expected to fail.
