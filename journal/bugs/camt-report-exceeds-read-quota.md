# A report of many commits ended at the quota of reads

**Found by** an independent, model-run test of [another fix](commit-lacks-reservation-keys.md), which caused it. No release had it.

**Symptom.** With 20,000 commits and the bank's other reads running, `account statement --camt053` and `feed --camt054` ended with `QUOTA_EXCEEDED` in 4 of 14 runs. Release 0.4.0 did so in none of 9.

**Cause.** A report reads each commit's reservation, and one throttled read failed it.

**Fix.** `BookedEntry` repeats a throttled read for up to 10 s, for the commands and the gateway, by the rule that [messages use](message-exceeds-read-quota.md).

**Cost.** A throttled page of the gateway is late instead of 429.

**Test.** `BookedEntryTest`. The run with 20,000 commits was not repeated.
