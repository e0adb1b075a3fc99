# A new connection missed its home's successor while one other region was down

**Found by** an independent, model-run test of membership changes on real processes.

**Symptom.** A bank's home was retired, and the first other region of the genesis did not answer. Every `transfer submit` ended with `unreachable` after 4.6 s, while the successor accepted writes.

**Cause.** `Router` tried the other regions in turn, 3 s each, and began to refuse writes when the first had failed. Each process started with the same region.
The search for a region that was added after the genesis had the same mistake, and so did a first region that answered from an old ledger.

**Fix.** `RegionSearch` opens sessions to all other regions as soon as a new connection's home is unknown or lacks a quorum. Writes wait until a region that commits has proved its topology, or all have failed.
Waiting for every region in turn was rejected, because a client in a region that is cut off would wait 3 s per region for its refusal.

**Cost.** Such a connection makes one handshake with each voter of the network. If the other regions hang, its first refusal comes after about 3 s instead of 2 s.

**Test.** `HomeSearchTest`.
