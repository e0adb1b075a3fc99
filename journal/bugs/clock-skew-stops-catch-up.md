# Clock skew stopped the catch-up through a third region

**Found by** a model-run review, and reproduced in the simulator.

**Symptom.** In [that scenario](partial-partition-never-catches-up.md), we set each of the three regions' clocks 60 s ahead and behind. In two of the six runs the returning region had no receipt after 11 s:
with its own clocks ahead, and with those of the third region behind.

**Cause.** `ExchangeTiming.isRecent` compared another region's timestamp with the local wall clock, so a current chain looked old. Its comment said that a wrong clock costs only speed, but that speed was below the chain's growth.

**Fix.** A header is also recent if it imports a batch of the own chain that arrived recently, on the monotonic clock. It cannot be older than that batch.
Learning each region's offset from the smallest observed age was rejected: during a catch-up every batch sets a new minimum, and so looks current.

**What remains.** A chain whose time is ahead still looks current while it is behind. Those runs caught up before and after the fix.

**Test.** `PartialPartitionTest`, with three skews.

## The bound was too loose for a returning region

**Symptom.** With the third region's clocks behind, the test failed after the replica was split into stages. The first guess, a stale view between them, was wrong: 2 of 12 seeds fail on 0.5.0 (2cd58094) too.

**Cause.** The age of the imported own batch includes a round trip, and the wait for the next own batch. A returning region only sends heartbeats, so that age was 460 to 1,630 ms for a current chain, against a limit of 770 ms.
The third region's chain looked old for up to 2.4 s after it had caught up. Its relay reported a full link for as long, which limited each fetch to 64 batches, about what the coordinator's chain grew by meanwhile.

**Fix.** If the timestamp is more than half a lease older than that bound allows, the bound may reach a whole lease. With correct clocks, that needs a chain whose time is behind.

**Result.** With that skew, 24 of 24 seeds pass, where 10 of 12 did. So do 60 runs of the test's other four cases. The test has two more seeds.
