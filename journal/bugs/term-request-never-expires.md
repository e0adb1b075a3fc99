# A region's request for a term never expired

**Found by** a run of a [returning region](../region-return.md#what-remains) on real machines.

**Symptom.** The request of a returning region completed a majority with requests from long before, and a healthy coordinator was replaced.

**Cause.** `requestedTerm` never fell within a network epoch.

**Fix.** Under rules version 5 a leader drops a request that has stood for 10 s of chain time and 20 batches. Voters that still need the term complain again at once.
Voters accept that only after the same 10 s, or a liar could keep its region from ever requesting a term. One that has not seen the request begin accepts it at any time. The model lets any cluster enter any term, so it covers the change.

The first version counted only the 10 s. With syncs of 10 s, each request expired before another region's arrived, and no coordinator was ever replaced. `SlowDiskTest` found that.

**Cost.** A lasting request costs a batch with complaints every 10 s. A region's stale request can still arrive in its backlog, but completes a majority only with current ones.

**Test.** `ComplaintTest.onlyConcurrentRequestsReplaceTheCoordinator`.
