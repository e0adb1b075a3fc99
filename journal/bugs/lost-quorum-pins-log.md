# The survivors of a region without a quorum never pruned their logs

**Found by** an independent, model-run test of the core.

**Symptom.** Their logs grew at the whole network's rate for as long as the outage lasted.

**Cause.** The log was kept from the last proposal that had no certificate.

**Fix.** A pruning appends such proposals again, as it does the vote state.

**Cost.** One more write of a pending proposal, only if it is older than the retained batches.

**Tests.** `ReplicaLogTest.proposalWithoutACertificateDoesNotPinTheLog`.
