# Chain time fell behind while one voter was down and another reported a wrong clock

**Found by** an independent, model-run reading of the code, and then shown in the simulator.

**Symptom.** Chain time lost 15 s a minute under a correct leader, and a lying leader could lose 40 s unsuspected. Entries were backdated, and daily limits reset late.

**Cause.** Of four voters, only two clocks agreed, which is no quorum. The leader then used the rate that is meant for a chain that is ahead of the clocks.

**Fix.** While most responsive voters' clocks agree on a later time, the leader advances chain time at the full monotonic rate, which every voter accepts. Voters replace a leader that stays below 95% of it.

**What remains.** A liar whose vote is needed can still lose 5%, or stop the region and then refuse the step that would make up for it. That looks the same as a correct voter that restarted with a wrong clock, with which the region must commit.
Letting fewer clocks than a quorum decide would let them move chain time ahead, which cannot be undone. The lag ends when the missing voter returns.

**Cost.** None.

**Tests.** `ClockStepTest.chainTimeKeepsUpWhileOneVoterIsDownAndAnotherReportsAWrongClock` and `FrozenChainTimeTest.leaderThatSlowsChainTimeWhileAVoterIsDownIsReplaced`.
