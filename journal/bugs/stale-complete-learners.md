# Learners that had once been complete were all promoted while they backfilled

**Found by** an independent, model-run test of durability.

**Symptom.** Four complete learners were down during 150,000 transfers, and all became voters within 10 s of their return. The region refused writes, and wiping the old voters lost over 140,000 transfers.

**Cause.** The ledger's flag outlived the jump to a snapshot, so the limit of f incomplete voters counted none of them. A pending region's activation trusted the same flag. No campaign stopped a waiting learner for longer than the log is kept.

**Fix.** A learner proves no configuration that lists it as complete, and no first key of a pending region, unless it is complete at that moment. With a gap, it also clears its flag by `replace_epoch_keys`,
the one existing command that does so; a new command would have needed a new rules version. A first voter's proof carries the time of its last cut, so one that has yet to jump does not count.
`member list` shows a voter as incomplete if the voter itself says so.

**Cost.** A learner spends one of its key replacements. Under rules version 1 it waits for its backfill. A pending region that mixes 0.2.0 with later software waits until at most f of its replicas run 0.2.0. The first version allowed none, which an independent, model-run test of the fix found.

**Test.** `HandoverTest`: `atMostOneOfTheLearnersThatFellBehindIsPromoted` and the two tests of a pending region; the `handover` scenario.
