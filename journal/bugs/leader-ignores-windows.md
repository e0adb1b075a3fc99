# A lying leader can ignore the back-pressure windows (open)

**Found by** a model-run analysis of [back-pressure](../back-pressure.md).

**Symptom.** The leader proposes all that an overloading bank has signed. Its chain then queues on thin links, which delays every region's receipts. No answer is wrong.
In the simulator, other banks waited 3.8 s instead of under 0.5 s, after 3 s of twice the links' capacity.

**Cause.** Each replica derives the windows from the delays that it measures, so voters cannot tell what the leader's should be.

**An attempt that was removed.** Followers suspected a leader after 8 batches that added to three times their congestion window, while cuts were 240 ms late. No correct leader was suspected in 20 seeds, and the liar was replaced within 1.5 s.
But other banks' receipts took 0.9 s after 3 s of overload, and 2.0 s after 6 s. So the full links do not drain after that change of leader; we did not find out why. Operators can remove the member, or suspend the bank.

**Tests.** `BackPressureDeadlineTest.overloadDelaysOnlyItsSourceAlthoughTheLeaderIgnoresTheWindows`, expected to fail.
