# Slow clocks of the coordinator failed a backup in another region

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With the coordinator's clocks 120 s behind, `backup create` exited with 1 on a current replica, and said that it did not execute. The copy was whole and valid.
The test for it showed the reverse too: under a fast coordinator, a replica that executes minutes behind passed.

**Cause.** The command compared the local clock with the timestamp of the snapshot's cut, which is the coordinator's.

| time of the snapshot | fails for |
| --- | --- |
| The replica's own chain | A region without a quorum, whose replicas still execute the others' cuts. |
| The latest chain | One fast region, which hides a lagging replica. |
| The time that a majority of the chains has reached | A slow region in a network of two. |
| **The later of the own chain and the majority** | One machine whose clock is ahead of all of them. The error names that cause. |

**Test.** `BackupCommandTest.ageOfASnapshotDoesNotDependOnTheClocksOfTheCoordinator`.
