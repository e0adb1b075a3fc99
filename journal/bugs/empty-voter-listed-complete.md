# A voter with an empty disk was listed as complete

**Found by** an independent, model-run test of the regions.

**Symptom.** `kestrel_history_complete` was 1, and `member list` said `complete`, for a voter that had lost its disk and could not catch up yet.

**Cause.** An empty ledger has no gap.

**Fix.** A replica with an empty ledger reports its history as incomplete, unless its disk has the vote state of a first voter.

**Cost.** A learner that waits for its admission raises `KestrelBackfillStalled` instead of `KestrelReplicaNotReady`.

**Test.** `EmptyDiskStatusTest`.
