# A liar's last report activated a region whose members were down

**Found by** a model-run review of [the report's expiry](delayed-ready-report.md), and reproduced in the simulator.

**Symptom.** A lying member of a pending region withheld its `report_ready`, and signed a new one after the others had stopped. The region became active, and the network of two regions had no majority.

**Cause.** Only the author of the last report checked that the others were running.

**Options.**

| option | result |
| --- | --- |
| Let the `ready` flags expire | Needs a rules version, and entries for as long as a region is pending. |
| Voters require every member to respond | A liar that responds to some voters divides them, and so replaces their leaders. |
| Voters require a quorum, of which the author always counts (chosen) | Acts under every rules version. While the correct members run, no liar has a say. |

**Fix.** A member of a pending region sends every voter an empty control message twice a second. `LivenessCheck` admits a member's command, once all the others are ready and complete, only while a quorum responds.

**Cost.** Pending members connect to all voters. Those of 0.4.0 send no such messages, so they must be upgraded before upgraded voters activate their region.

**Two remainders,** found by a model-run reading and reproduced in the simulator:

- Two liars of a region of seven sent their reports in one batch. Neither was the last when the voters checked it, so the region became active without a quorum. Two concurrent reports did the same in a region of four. The check now applies to every report, and members that have yet to report count as live.
- Half of the voters could not reach the pending region. They abstained under the others' leaders, and their own were replaced for omitting the report: five views in 10 s. A voter now drops such a report at a change of leader, and takes none of that region for 20 s.
  So it costs one view in 20 s, and an unrelated change of leader can delay an activation by as much. Voting is unchanged, so replicas of 0.4.0 are not affected.

**Tests.** The three cases `HandoverTest.lastReport…`.
