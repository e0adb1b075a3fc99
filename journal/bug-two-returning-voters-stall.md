# A quorum with two backfilling voters refused writes

**Found by** an independent, model-run test of the core.

**Symptom.** Two of four voters were down in turn for longer than the log's retention. A third crashed while both backfilled, and the region refused writes until one
backfill ended.

**Cause.** A voter that lacks IDs voted only on the word of f + 1 voters that have them all, and only one such voter ran.

**Fix.** We first held that none is safe, since the one complete voter may be the liar. But a voter needs the others' word only for its own gap, and voters that were down in turn have disjoint gaps.
They now [attest for each other](../docs/protocol.md#voters-with-disjoint-gaps), only while at most f complete voters run. They then report that the region takes writes, and send clients to the complete voter.

Leaving marks unconfirmed would have been simpler, but would let the leader mark a new ID as a duplicate.

**Still open.** The region refuses writes until a backfill ends, or the crashed voter returns, if the gaps overlap or every running voter has one. Overlap takes an old or empty disk, or a second gap in one process.
A voter that responds but withholds its attestations counts as complete, and prevents the partial checks. A batch with retries from both gaps gets no votes; its requests leave the pool after 5 s.

**Cost.** A voter with a gap sends each other voter three small messages a second. Partial attestations are a new message, version 2 of its topic, which only voters that have asked for attestations receive.

**Tests.** `ReturningVoterTest`, also with a leader whose index lacks an ID or has a false one. `quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveOverlappingGaps` is expected to fail.
`IndexChecker` compares the IDs outside a replica's gap with the ledger at each jump and restart.

A test in `StateTransferSimulationTest` asserted the stall with disjoint gaps. It has overlapping gaps instead, and makes the same assertions.
