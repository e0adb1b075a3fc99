# A decided learner that lost its disk under rules version 1 was never promoted

**Found by** an independent, model-run test of durability on real processes.

**Symptom.** After `rules activate 2`, a running and complete learner was still said not to prove its epoch key.

**Cause.** Its final decision outlasted its report of lost keys, and became a decision of version 2 with the lost key. Only voters get renewals.

**Fix.** Under version 2, a learner replaces its keys whenever a decision lists it with a key that it lacks. That withdraws the decision, and the next one has the new key. Execution is unchanged.

**Cost.** One more report, from the learner's budget for re-keying.

**Test.** `RulesUpgradeTest.decidedLearnerThatLostItsDiskIsPromoted`.
