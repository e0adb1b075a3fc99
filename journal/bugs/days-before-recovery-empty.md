# Days before a recovery had certified, empty statements

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** After a recovery into two regions, an earlier day's statement had no entries, and the balance at the recovery.

**Cause.** The first cut lacked a batch of a majority of the chains, so the history of days began with day 0. Every later date then counted as recorded.

**Fix.** In a ledger that already had entries, a day is recorded only if an earlier real day is listed. The stored history is unchanged, so networks that were recovered earlier get the fix too.

**Cost.** None.

**Test.** `DayHistoryTest.recoveredLedgerRecordsNoDayUntilAfterTheFirstOneOfAMajority`.
