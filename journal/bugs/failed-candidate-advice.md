# The replacement of a failed transaction gets the advice to remove it

**Found by** an independent, model-run test of recent fixes.

**Symptom.** 0.2.0 recorded 300 transactions as failed. Of their replacements with new `TxId`s, 2 were `PDNG` with "remove it if it is that payment". A bank that follows this never pays them.

**Cause.** The advice did not depend on the candidates' results.

**Fix.** For a failed candidate, the message says how to pay the replacement. It advises removal only for candidates that settled. The replacement is still held back, since one in 64 `TxId`s has a hash that passes for a UETR.

**Test.** `EditedFileTest.advisesPayingTheReplacementOfAFailedCandidate` and `listsFailedAndSettledCandidatesOfAResendThatDropsItsUetr`.
