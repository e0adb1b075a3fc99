# A change that was queued under rules version 1 kept waiting under version 2

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A ready learner stayed a learner after `rules activate 2`, and `member list` blamed missing epoch keys. A voter that needed a new key waited in the same way.

**Cause.** The ledger decides after each command of a region or its members. The activation is a command of the network, so it made decisions possible and added none.

**Fix.** A member that sees a decision due registers one more epoch key, and that command decides. Deciding in the activation itself was rejected: it changes the result of stored ledgers, and so needs another rules version.

**Cost.** At most one entry per member of such a region, once.

**Tests.** `RulesUpgradeTest.queuedLearnerIsPromoted` and `voterThatLostItsDiskGetsANewKey`.
