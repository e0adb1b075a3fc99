# A region that was short of CPU replaced a hung leader late (partly open)

**Found by** simulations of [a shortage of CPU](cpu-shortage-collapse.md#the-remaining-stalls): regions of 4, 7 and 4 voters, whose threads wait up to 600 ms for a core.

**Symptom.** After the leader of the seven hung, a new transfer's receipt took over 10 s in 7 of 30 seeds, and up to 10.6 s. Without the fault, it took 3.9 to 7.2 s in 12 seeds.

**Cause.** The view changed only after 3.3 to 4.1 s, by the commit timeout. The limit for silence never applied, for two reasons.

- It allows five mean rounds. A round took over a second, so the limit was longer than the commit timeout.
- A voter dropped its status query if the deadline had changed meanwhile, and each change of the measured lag changed it.

**Fix.** The limit for silence is at most the commit timeout less three lags, since the leader's answer to a status takes two messages and a commit five.
A query outlasts a change of the allowance for lag, and waits longer if that grows. The view now changes after 2.3 to 3.2 s.

**Failed attempt.** A query that ignored a later deadline replaced about one more healthy leader in each run's first 20 s. With the fix, those counts were unchanged in 29 of 30 seeds.

A first fix kept a query until the start of the silence changed. That also changed the queries without any lag, and one seed of `GrayFailureDeadlineTest.votersWithPacketLossDrain` then took 490 ms against its limit of 350.
The figures of 30 seeds are of that version; only the tests below ran again.

**Still open.** Two of the 30 seeds take 10.1 and 10.2 s. The new leader's first batch follows the change by 1 to 2 s, and the transfer then needs its usual three agreements.
With waits of up to 800 ms, one of four seeds took 12 s without any fault.
The [restarts on two cores](../cpu-shortage.md#restarts-on-two-cores) were not repeated. Their processes needed 23 s or more to vote, which a second of detection does not explain.

**Cost.** Followers that lag send their leader more status queries.

**Tests.** `CpuShortageTest.hungLeaderIsReplacedBeforeTheCommitTimeoutWhileThreadsWaitUpTo600MillisForACore`.
`regionWithAHungLeaderHasReceiptsWithinTenSecondsWhileThreadsWaitUpTo700MillisForACore` is expected to fail.
