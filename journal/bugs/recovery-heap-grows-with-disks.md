# A recovery kept each disk's logged entries in the heap

**Found by** an independent, model-run test of backup and recovery, by reading.

**Symptom.** By calculation, 30 s of peak traffic in the logs of 38 disks need about 6 GB.

**Cause.** Each source held its own copy of the same entries.

**Fix.** Equal entries share one array, so a further disk takes one reference per entry.

**Cost.** One hash table of the logged positions.

**Test.** `RecoverCommandTest.keepsOneCopyOfAnEntryThatSeveralLogsHave`.
