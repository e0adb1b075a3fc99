# Metrics through the Prometheus client

**Problem.** The exposition format was hand-written, and escaped no label values.

**Decision.** Each scrape builds the client's snapshots from counters that already exist. Registered instruments were rejected without a trial: they would duplicate those counters on the hot path, and load the library at start-up.

**Check.** One idle replica on 2 cores of a busy machine, without an AOT cache, one run of each version:

| | before | after |
| --- | --- | --- |
| series, with the same names and label names | 127 | 127 |
| classes of the library before and after the first scrape | | 0; 50 |
| first scrape | 12 ms | 69 ms |

The client writes `1.0` for `1`, and omits a metric without samples. So three tests expect the new numbers, and `HealthReportingTest` stops a voter to see `kestrel_voter_problem`.
`FormerMemberTest` matched only the header of that metric, and now requires a sample of a voter's round trip.
