# A command whose session closed early kept its operator's read quota

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** After 19 interrupted bulk commands, the operator got `QUOTA_EXCEEDED` in every session until the replica restarted.

**Cause.** `ReadQueue` spares an active command when its key is revoked, since the command itself may do that. It also spared it when the session closed, and then no step ever finished the call.

**Fix.** A closed session ends all its calls.

**Cost.** None.

**Test.** `ApiMemoryTest.commandOfAClosedSessionReleasesItsQuota`.
