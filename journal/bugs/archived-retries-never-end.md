# A backlog of retries of archived transfers never ended

**Symptom.** With 100 ms per read of the archive, 1,500 retries whose ID runs were archived had no outcome after 10 simulated minutes. 750 took 45 s.

**Cause.** The SDK looks up the IDs of expired requests together. Reading their blocks took longer than the call's timeout, and each repetition began again with the first ID.

**Fix.** `IdResolver` keeps the last 16,384 results of reads in remote runs. A result is keyed by the run's certified hash, so it cannot become stale, and a repeated call continues where the last one ended.

**Test.** `ArchiveFaultTest.backlogOfRetriesOfArchivedIdRunsCompletes`, which was expected to fail.
