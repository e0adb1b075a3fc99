# A lying leader could ignore the back-pressure windows

**Found by** a model-run analysis of [back-pressure](../back-pressure.md).

**Symptom.** The leader proposed all that an overloading bank had signed. Its chain then queued on thin links, which delayed every region's receipts. No answer was wrong.
In the simulator, other banks waited 3.8 s instead of under 0.5 s, after 3 s of twice the links' capacity.

**Cause.** Each replica derives the windows from the delays that it measures, so voters cannot tell exactly what the leader's should be.

**Fix.** A voter suspects a leader whose certified batches exceed three times the voter's own windows twice, at least 100 ms apart. That includes the window for an overdue batch, which applies before any cut is late.
The voter still votes, since the cuts that would drain the queue may need its cluster's acceptances.

| rule | the liar is replaced after | other banks' receipts from 2.5 s on |
| --- | --- | --- |
| 8 batches beyond three times the window, while cuts are 240 ms late | 1.5 s | 0.9 s |
| twice beyond four times the windows | 0.8 s | under 500 ms in 4 of 6 seeds |
| twice beyond three times (chosen) | not traced | under 500 ms in 11 of 12 seeds |

The chain reaches about 2.7 times the smallest window before any leader sees the queue, so a lower factor would blame correct ones.

**The remaining seed.** There the third region's own receipts took 850 ms. We blamed the liar's queue, which no sender sees, since no commit waits for that region. A trace refuted that: the region had recovered 0.5 s after the change of leader.
Its relay then moved from the old leader to the new one, received the chain twice for 300 ms, and filled its link again. The first queue had fallen into the route's setup time, where it is remembered for only 375 ms.
A relay now keeps a sender that delivers for two minutes after any queue on its path. That costs one local message per batch.

**Limit.** A liar can stay just under three times the windows.

**Test.** `BackPressureDeadlineTest.overloadDelaysOnlyItsSourceAlthoughTheLeaderIgnoresTheWindows`, whose seed 3 fails without the second fix.
