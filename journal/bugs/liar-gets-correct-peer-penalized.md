# A liar can get a correct peer penalized (open)

**Found by** a model-run [review of the protocol code](../review.md).

**Symptom.** Liars answer a restarted replica's fetches, and damage every second certificate. In the simulator, that replica then served 81 of them. A receiver that verifies one penalizes the replica, and may change its source, which costs a fetch.
The same effect of a [late vote](late-leader-vote-unverified.md) is fixed.

**Cause.** A replica does not verify the certificate of a fetched batch that a child or a cut has proved.

**Fix.** None. `VerificationBudgetTest` shows that 15 such batches in a row stay within the sender's budget.

| option | why not |
| --- | --- |
| Verify every fetched certificate. | A catch-up takes 16 times the checks, and cannot use the logs that already hold such batches. |
| Verify before serving, and end the answer there. | Any peer could cause those checks, and a batch whose only copies are damaged could not be fetched. |
| Penalize nobody for an invalid certificate. | A liar could stay a replica's source for ever. |

**Tests.** `DeferredVerificationTest.servesNoDamagedCertificateOfAFetchedBatch`, expected to fail.
