# Whole ID runs delayed a joiner's first writes

**Found by** an independent, model-run test on real processes, once: the joiner took writes after 51 s instead of about 14.

**Cause.** The partitions of whole runs, 27 bytes per entry, shared the backfill's rate with the filters and the newest entries, for which duplicate checks wait.

**Fix.** While IDs are unknown, no partition is requested within 1 s of a response with entries or with filters that are still needed. A stalled transfer of those therefore blocks no repair of a run.

**Cost.** None. The run on real processes was not repeated.

**Test.** `CertifiedRunTest.joinerRequestsWholeRunsOnlyAfterTheEntriesThatItsWritesNeed`.
