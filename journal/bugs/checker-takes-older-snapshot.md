# The durability checker took an older snapshot for the restored one

**Found by** seeds 1 to 20,000 of the campaign on commit `05da0581`, of which 20 failed.

**Symptom.** In 18 seeds, an entry was "durable only in" a minority of the regions. In the three that we examined, that followed a restart of voters that had jumped to a snapshot.

**Cause.** `DurableState` took the last snapshot that a start had read for the one that it restored. Since [the fix for restart loops](failed-starts-grow-log.md), a start may also read
that snapshot's predecessor, to prune the log. The replica had the newer snapshot, and every batch after it.

**Fix.** The checker takes the newest snapshot that was read and not quarantined. All 18 seeds, such as 16651, 17283 and 17776, then passed on that commit.
An independent, model-run check found the credited snapshot equal to the restored one in about 15,500 starts. The checker still reported a prune that deletes every snapshot.

**Test.** `CampaignTest.startThatReadsAnOlderSnapshotIsNotTakenForALoss`.

**The other two seeds** failed for reasons in the simulation:

| seed | cause |
| --- | --- |
| 16541 | A worker's write fails on a full disk. The replica stops 1 ms after that fault has ended, when the simulator no longer expects it. |
| 18725 | The simulated operator asks a destroyed region nine times. Its retirement therefore executes only 1.6 s before the deadline for its banks' receipts. |

The simulator now restarts a replica whose stop was caused by the simulated full disk, whenever it arrives. The simulated operator gives no region more than three attempts
beyond another's. No deadline or checker changed. Both seeds pass, and `CampaignTest` runs them.
