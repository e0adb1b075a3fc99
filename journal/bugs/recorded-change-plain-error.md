# A recorded change ended with the error of a command that was never sent

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The region paused for longer than `--timeout` while `member replace` followed its change. The command printed only `DEADLINE_EXCEEDED`, and the replacement took effect.

**Cause.** A failed read of the progress escaped without the receipt.

**Fix.** The error gives the position, says that the change stays requested, and releases no disk. It still ends the command before `--wait-timeout`.

**Test.** `MemberCommandsTest.failureToFollowAChangeSaysThatItIsRecorded`.
