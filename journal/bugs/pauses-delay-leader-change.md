# After two pauses of a region, a hung leader cost 3 s and failed transfers

**Found by** an independent, model-run test of the [fix for a shortage of CPU](cpu-shortage-collapse.md), which caused it.

**Symptom.** All four voters were paused twice for 1.1 s, ran for 1.1 s, and then the leader hung. Receipts stopped for 2.7 to 3.6 s, and up to 14 submissions failed. 0.2.0 took 0.5 s.

**Cause.** Two late ticks among the last 64 counted as a shortage of CPU, and lengthened every timeout for 6 s.

**Fix.** The lag is at most ten times the highest delay of the last 8 ticks. We logged the ticks of real replicas: an idle one has delays under 5 ms,
and 15 replicas on 3 cores have one of 20 ms or more in nearly any 8 ticks. So the limit ends the lag 0.8 s after a pause, and seldom lowers it much in a shortage.

An earlier attempt erased the samples after 8 punctual ticks. It was undone after two runs with too few cores failed, but such runs also fail without it. This fix keeps the samples, so one late tick restores the lag.

On real processes, receipts now stop for 0.54 and 0.64 s, and no submission fails.

**Cost.** A stall that follows 0.8 s of punctual ticks meets the normal timeouts.

**Tests.** `CpuShortageTest.pausesThatHaveEndedDoNotDelayTheReplacementOfAHungLeader` and `EventLoopLagTest`.
