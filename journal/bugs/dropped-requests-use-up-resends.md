# A voter that drops requests uses up the resends

**Symptom.** In `WithholdingRelayTest`, a receipt took 1,551 ms once bundles needed a proof. Seeds 6 to 8 had taken at most 845 ms before.

**Cause.** The bank's voter was the liar. Each request was resent after 750 ms, and had its receipt 275 ms later, which is the time of a whole ordering. The liar then answered too, so it got no penalty and kept receiving every request.
After six resends the retry budget was empty, and one request waited 1.25 s for its resend.

**Fix.** After a timeout, new requests go to the next voter for one timeout. That adds no load. If one of them needs no second attempt, the region is not slow, and a resend that was answered in time is refunded.
Neither applies in an announced overload. Those seeds now take 1,184, 1,052 and 1,133 ms.

**Rejected.** A penalty whenever the resend takes a usual time. A region that suddenly slows down looks the same until another voter has been tried.
