# Slow clocks of the coordinator fail a backup in another region (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With the coordinator's clocks 120 s behind, `backup create` exits with 1 on a current replica, and says that it does not execute. The copy is whole and valid.

**Cause.** The command compares the local clock with the timestamp of the snapshot's cut, which is the coordinator's.

**Fix.** Not tried. The snapshot also has the time of the replica's own chain.

**Tests.** None yet.
