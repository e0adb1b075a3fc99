# A liar could get a correct peer penalized

**Found by** a model-run [review of the protocol code](../review.md).

**Symptom.** Liars answer a restarted replica's fetches, and damage every second certificate. In the simulator, that replica then served 81 of them. A receiver that verifies one penalizes the replica, and may change its source, which costs a fetch.
The same effect of a [late vote](late-leader-vote-unverified.md) is fixed.

**Cause.** A replica does not verify the certificate of a fetched batch that a child or a cut has proved.

**Fix.** A replica drops each certificate that it has not verified, and logs and serves the batch without one. A receiver keeps such a batch until a hash proves it, and penalizes nobody.
An answer to a fetch continues up to a batch that has a certificate. A log of an earlier release keeps its unverified certificates until it is pruned.

| option | why not |
| --- | --- |
| Verify every fetched certificate. | A catch-up takes 16 times the checks, and cannot use the logs that already hold such batches. |
| Verify before serving, and end the answer there. | Any peer could cause those checks, and a batch whose only copies are damaged could not be fetched. |
| Penalize nobody for an invalid certificate. | A liar could stay a replica's source for ever. |

**Tests.** `DeferredVerificationTest.servesNoDamagedCertificateOfAFetchedBatch`.
