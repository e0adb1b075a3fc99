# A restored ledger checks no keys of a next configuration (ruled out)

**The lead,** from a model-run review: after a snapshot restore in a network born under rules version 1, `FinalDecisions.mayContain` accepts any signing keys. That is true, and is the cost of [an earlier fix](withdrawn-final-decision.md).
By reading every caller, it gives no wrong answer within the fault bound.

| who checks a next configuration | uses `mayContain` | effect |
| --- | --- | --- |
| A voter, before its vote (`EpochChangeRules`) | no | It requires a listed decision with its keys, so no other configuration is certified. |
| The audit (`EntryReplayer`) | yes | It replays from the genesis and never restores, so it knows the decisions and compares their keys. |
| Execution of a certified batch (`Ledger.executeBatch`) | yes | It only chooses between executing and stopping. |

So other keys need a certificate from a cluster with more than f liars. Clients and other regions follow that certificate in any case.

Comparing the keys with those that the ledger lists was rejected: the one case for which the class exists is a key that the ledger has just dropped, and a false mismatch stops every replica.

An audit that resumes from a snapshot would lose the check of the keys. It must then keep these decisions with its own state.
