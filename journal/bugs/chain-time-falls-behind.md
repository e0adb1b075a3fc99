# Chain time fell behind while one voter was down and another reported a wrong clock

**Found by** an independent, model-run reading of the code, and then shown in the simulator.

**Symptom.** Chain time lost 15 s a minute under a correct leader, and a lying leader could lose 40 s unsuspected. Entries were backdated, and daily limits reset late.

**Cause.** Of four voters, only two clocks agreed, which is no quorum. The leader then used the rate that is meant for a chain that is ahead of the clocks.

**Fix.** While most responsive voters' clocks agree on a later time, the leader advances chain time at the full monotonic rate, which every voter accepts. Voters replace a leader that stays below 95% of it.

**The limit.** With f voters down, a further one that lies can still lose 5%, or stop the region and then refuse the step that would make up for it. The lag ends when a missing voter returns.
That is f + 1 faulty voters, for which no progress is promised: the same liar can stop chain time altogether by not voting. No order, receipt or balance becomes wrong, but entries get early timestamps, and expiries and daily limits come late.

No rule removes it at an acceptable price. With four voters and one down, a voter that sees two clocks at T and one an hour earlier cannot tell these cases apart:

| the two clocks | the third clock | the right chain time |
| --- | --- | --- |
| correct | a liar's | T |
| a liar's, and a correct voter's wrong clock | correct | an hour earlier |

A step to T needs the third voter's vote, which a liar refuses. Voters could only stop committing until it agrees. Then either one wrong clock stops a region that has a quorum, which was [a bug](wrong-clock-and-lost-disk.md),
or a correct voter must follow two clocks, and one liar with one wrong clock moves chain time years ahead. That cannot be undone.

**Cost.** None.

**Tests.** `ClockStepTest.chainTimeKeepsUpWhileOneVoterIsDownAndAnotherReportsAWrongClock`, `ClockStepTest.chainTimeStepsAheadOnlyOnceAQuorumOfClocksAgrees` and `FrozenChainTimeTest.leaderThatSlowsChainTimeWhileAVoterIsDownIsReplaced`.
