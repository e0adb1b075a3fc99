# A diverged replica excluded all its correct peers

**Found by** an independent, model-run test of the core.

**Symptom.** After its jump, the replica backfilled nothing for ten minutes.

**Cause.** It had verified the peers' entries against its own wrong root and rated them as liars. The jump replaced neither that root nor the ratings.

**Fix.** After a restore, the backfill waits for its open requests and takes a new root. If it had rejected any response, it forgets the ratings.

**Cost.** A lying source gets one more request per jump.

**Tests.** `DivergenceTest.replicaThatBackfilledAgainstAWrongRootTrustsItsPeersAfterAJump`.
