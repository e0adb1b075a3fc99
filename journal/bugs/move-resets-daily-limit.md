# A move gave a bank a second daily allowance

**Found by** an independent, model-run test of regions and clocks, on real processes.

**Symptom.** A bank used its daily limit just after midnight. A third region, whose clocks were 4 minutes slow, ordered its move. The bank then paid the limit again.

**Cause.** A move, a retirement and the activation of rules 4 [date a total no later than the command](daily-limit-after-retirement.md), by the time of whichever region ordered it. The total became yesterday's.

**Options.**

| option | result |
| --- | --- |
| Allow a margin on the command's time | Fails for clocks that are slower than the margin. |
| Correct only at the next payment | Counts an old total against that payment's day. |
| Drop a command whose day is behind | A region with slow clocks cannot order a move for that long. |
| Use the network time | Right, but an audit has only the entries, and a command's entry had no network time. |
| Record the network's day in the entry (chosen) | Needs rules version 5. |

**Fix.** Under rules version 5, the two bytes that hold a failed command's operation index hold a successful one's `lagDayCount`. That is 0 unless the network has reached a later day, so nearly all entries are unchanged, and every reader of 0.4.0 decodes them.
One function corrects the totals for all three causes, by the later of the two days.

**Limit.** The network time is that of a majority. In a network of two regions it is the slower one's, so nothing tells which clock is right.

**Cost.** A rules version. The bug stays in a network until it activates version 5.

**Tests.** `MovedBankLimitTest.commandOfARegionWithSlowClocksGivesNoSecondAllowance`. The same case under rules 4 is an expected failure.
