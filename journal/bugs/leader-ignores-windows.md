# A lying leader can ignore the back-pressure windows (open)

**Found by** a model-run analysis of [back-pressure](../back-pressure.md).

**Symptom.** The leader proposes all that an overloading bank has signed. Its chain then queues on thin links, which delays every region's receipts. No answer is wrong.
In the simulator, other banks waited 3.8 s instead of under 0.5 s, after 3 s of twice the links' capacity.

**Cause.** Each replica derives the windows from the delays that it measures, so voters cannot tell what the leader's should be.

**Fix.** Not tried. Voters that enforced their own windows would replace correct leaders. Operators can remove the member, or suspend the bank.

**Tests.** `BackPressureDeadlineTest.overloadDelaysOnlyItsSourceAlthoughTheLeaderIgnoresTheWindows`, expected to fail.
