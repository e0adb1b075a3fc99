# A retired or pending region raised a critical alert

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** A retired region's running replicas answered `/readyz` with `NO_QUORUM` and four responsive voters, and `KestrelRegionRefusesWrites` fired. A pending region's complete replicas raised it too.

**Cause.** A retired chain certifies no batch, which looked like a lost quorum. The alert left out only replicas with an incomplete history.

**Fix.** `/readyz` names the retirement. The alert counts only replicas whose ledger lists them as voters of an active region, by the metric `kestrel_is_voter`.

**Cost.** Operators must install the new `deploy/alerts.yml`.

**Test.** `RegionCommandsTest.replicaOfARetiredRegionNamesTheRetirementAndIsNoVoter`, and a case in `deploy/alerts-test.yml`.
