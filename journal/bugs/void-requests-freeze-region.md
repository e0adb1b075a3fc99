# Void requests that repeated one ID blocked every voter of a region

**Found by** an independent, model-run test of ordering, with a lying leader on real processes.

**Symptom.** Just after any bank's move, a leader proposed unsigned requests of that bank's old generation, with one ID 90,000 times. No correct voter answered for 50 s or more.

**Cause.** For 2 s after a move, voters prepared a void request without any check. `RecentTransferIds` then entered every occurrence in a table whose linear probing is quadratic in equal keys.
The first command after a restart also opened the 2 s again, because the count of known moves began at 0.

**Fix.** A voter rejects a batch with a void request if the batch leaves any key unmarked twice, which no correct leader does. That protects the voters that lag behind the move, and a replay.
The keys of a request that is void at its certification are never entered. The moves in a restored snapshot open no such period.

**What remains.** During those 2 s a liar can still pad its batches with void requests of distinct keys, until it is replaced for ignoring the back-pressure windows.

**Cost.** One pass over the keys of a batch that has a void request.

**Test.** `VoidRequestTest`.
