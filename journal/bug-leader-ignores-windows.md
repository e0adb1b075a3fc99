# A lying leader can ignore the back-pressure windows (open)

**Found by** a model-run analysis of [back-pressure](back-pressure.md). It was not reproduced.

**Symptom.** The leader proposes all that an overloading bank has signed. Its chain then queues on thin links, which delays every region's receipts. No answer is wrong.

**Cause.** Each replica derives the windows from the delays that it measures, so voters cannot tell what the leader's should be.

**Fix.** Not tried. Voters that enforced their own windows would replace correct leaders. Operators can remove the member, or suspend the bank.

**Tests.** None.
