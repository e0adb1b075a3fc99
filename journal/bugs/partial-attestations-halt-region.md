# Partial attestations halted a region's chain

**Found by** an independent, model-run test of an unreleased fix for [two backfilling voters](two-returning-voters-stall.md).

**Symptom.** Three of seven voters had gaps in their ID index, one of which overlapped both others, and two more voters crashed. When the region's bank submitted, the leader changed 34 times in 45 s.
A healthy second region refused 693 of 841 transfers. With four voters and two disjoint gaps, one request that retried a transfer from each gap also stalled the chain.

**Cause.** A voter announced that the region took writes if it would itself get f + 1 attestations, although a quorum might not. And neither of two voters with gaps could confirm
every mark of a batch with retries from both. Each complete leader proposed the request again, and no such batch got a quorum.

**Fix.** We removed the partial attestations. A voter with a gap announces a refusal again, so clients send nothing and the region certifies batches without requests.

Counting a quorum from the announced gaps would have fixed only the first case. It would also let one liar announce a disjoint gap, make correct voters invite writes, and then withhold its attestations.

**Cost.** Such a region refuses its own banks' writes again, until a backfill ends or a crashed voter returns.

**Tests.** In `ReturningVoterTest`, `gapThatOverlapsTwoDisjointGapsDelaysNoOtherRegion` and `retriesFromTwoDisjointGapsDelayNoOtherRegion`.
