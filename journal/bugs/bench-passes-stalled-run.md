# `kestrel bench` passed a run in which regions gave no receipts

**Found by** an independent, model-run test under load.

**Symptom.** On 3 cores, `lost-disks.toml` saved no transfer and left about 1,900 submissions without an outcome. `bench` printed "No violation" and exited with 0. `bin/check-run` failed the same record.

**Cause.** The runner recorded only the intervals in which some region had lost its quorum, and looked for stalls only there. No check looked at the status `unknown`.

**Fix.** `ServedIntervals` records for each region every interval in which its banks must get receipts: from the warm-up on, across changes of members and regions, and through a successor.
It gives a killed replica the same time to recover as the independent checker does. A submission without an outcome violates P8.

**Cost.** The runner cannot know of faults that are injected from outside, so it fails a run that they stall. `bin/check-run --external-events` judges such a run.

**Tests.** `HistoryCheckerTest.detectsASubmissionWithoutAnOutcome` and `detectsARegionThatRefusesWithoutAnOutage`, and `NetworkStateTest.receiptsAreDueThroughoutARunWithoutAnOutage`, all on constructed runs.
