# A lower bound on chain time

**Problem.** A leader that repeated its parent's timestamp was never suspected. Entries were an hour old, and a daily limit did not reset. The rule that lets time creep forward while clocks disagree had
an upper bound only. The simulated liars forged timestamps that were invalid, never valid and useless ones.

| option | result |
| --- | --- |
| Reject a timestamp behind the voter's own clock | Not built: a cluster whose clocks are split would stop, which P6 forbids. |
| Suspect a leader under which time stalls | It needs a window of 20 s, and every batch in it can be backdated by the length of an outage before it. |
| Reject a timestamp 10 s behind the time on which a quorum of clocks agrees | Chain time lags by less than 15 s in `FrozenChainTimeTest`. It says nothing while no quorum agrees, or while chain time is ahead. |

The last two are both in use. A leader whose own step completes the quorum has just forgotten its peers' reports, so its voters see the agreement first. They allow it 2 s after its last timely proposal;
without that, `ClockStepTest` loses views. Each of the three has a mutation.

A liar can still hold time back by up to 12 s, so a daily limit can reset that much after midnight.
