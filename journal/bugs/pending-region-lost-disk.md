# One lost disk kept a region pending for ever

**Found by** an independent, model-run test of membership changes.

**Symptom.** All four replicas held the ledger, and none reported ready.

**Cause.** Only `init --first-voter` wrote the state that lets a replica vote without a restart nonce, and a pending cluster has no chain to certify one. A damaged log
had the same effect.

**Fix.** A pending replica without a vote state replaces its epoch keys. If it executes that command while the cluster is still pending, no earlier process can have
voted, and it writes the first vote state. Keys from the disk would not do: an old disk can show a pending cluster that has long been active.

**Tests.** `StrandedRegionTest.pendingRegionBecomesActiveAfterAFirstVoterLosesItsVoteState`.
