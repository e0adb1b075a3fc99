# One member's requests stalled a joiner

**Found by** an independent, model-run test with a lying replica.

**How it showed.** With `backfill_bytes_per_s` at 10 MB/s, a voter sent its peers one `GetEntries` per millisecond. Its replacement had no snapshot after 60 s.

**Cause.** `ResponseQueue` sent in order of arrival, and refused everybody while its one budget was 500 ms in debt. One peer's pending responses kept it there.

**Fix.** Responses go to the peers in turn, and a peer that has no pending response is admitted whatever the backlog. Admission alone would not do: the response would wait behind the backlog until it timed out.

**Cost.** A flooding member still gets its turn of the bandwidth. Up to 16 more responses can be pending.

**Test.** `ResponseQueueTest`.
