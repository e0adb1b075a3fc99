# An epoch end that version 0.1.0 certified could stop every replica

**Found by** a model-run review of the code. It was reproduced in a unit test, and not on real processes.

**Symptom.** A region that is cut off certifies a replacement of keys, and then the end of its epoch. If rules version 2 start before the two batches execute, the second throws `InvariantViolation` on every replica, at every start.

**Cause.** Under version 1 a replacement of keys leaves the decision standing, so 0.1.0 did not wait for it. Under version 2 it withdraws the decision.

**Fix.** `FinalDecisions` remembers what stood at the activation, and `Ledger.changeEpoch` accepts that too. A voter keeps its key of a certified next epoch, even if the ledger has dropped it.
Only a stop changes into a result, so the rules version stays. Storing the decisions in snapshots was rejected, as replicas of 0.2.0 would compute other digests.

**Cost.** On an upgraded network, a replica that started from a snapshot after the activation checks a certified configuration's voters, and not its keys, before it executes it. Voters and auditors still check both.

**Test.** `RulesActivationTest.finalDecisionOfVersion1TakesEffectAfterAReplacementOfKeys`. `EpochKeyEraserTest` covers keeping the key.
