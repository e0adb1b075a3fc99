# Clock skew stopped the catch-up through a third region

**Found by** a model-run review, and reproduced in the simulator.

**Symptom.** In [that scenario](partial-partition-never-catches-up.md), we set each of the three regions' clocks 60 s ahead and behind. In two of the six runs the returning region had no receipt after 11 s:
with its own clocks ahead, and with those of the third region behind.

**Cause.** `ExchangeTiming.isRecent` compared another region's timestamp with the local wall clock, so a current chain looked old. Its comment said that a wrong clock costs only speed, but that speed was below the chain's growth.

**Fix.** A header is also recent if it imports a batch of the own chain that arrived recently, on the monotonic clock. It cannot be older than that batch.
Learning each region's offset from the smallest observed age was rejected: during a catch-up every batch sets a new minimum, and so looks current.

**What remains.** A chain whose time is ahead still looks current while it is behind. Those runs caught up before and after the fix.

**Test.** `PartialPartitionTest`, with three skews.
