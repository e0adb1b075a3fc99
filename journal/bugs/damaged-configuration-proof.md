# A damaged configuration proof was never fetched again

**Found by** an independent, model-run test of the core.

**Symptom.** After one flipped bit, a replica reported a complete history and never repaired the proof. With that damage on all voters of the genesis, no new client could pay.

**Cause.** A start read only each cluster's last proof. A later failed read marked the proof as absent in memory, and nothing looked for gaps again.

**Fix.** The store counts damaged proofs. A change of that count ends completeness at once, and with it any confirmation of a handover, and starts the backfill. `ProofScrubber` reads every proof after a start, and then in a slow cycle.

**Cost.** After a start, `history_complete` waits until all proofs have been read: 413 MB for a year's changes of a cluster of 13. That time was not measured. Voting does not wait.

**Test.** `HandoverTest.damagedProofEndsCompletenessUntilItIsFetchedAgain`.
