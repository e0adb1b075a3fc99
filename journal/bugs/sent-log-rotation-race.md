# Two gateways rotated the log of sent IDs twice, and forgot a generation

An independent, model-run test of the verifiers and client stores found it. While saves of the state failed, 262,144 IDs were lost, and a settled one was refused.

**Cause.** The fallback for a failed save synced the log, and so rotated it, without the state's lock.

**Fix.** `IdLog` takes the lock itself, checks the size under it, and skips the rotation if the lock is held. An append counts only if its file is still the current one after the sync, since a paused process could otherwise write to an archived file.

**Cost.** The log exceeds 4 MiB while a paused process holds the lock.

**Test.** `SentIdsTest.neitherRotatesNorBlocksWhileAnotherProcessHoldsTheLock`, and the rotation scenario of `conformance-faults.test.ts`.
Without the lock, that scenario gets `refused` for a saved ID from the SDK, the gateway and the command line.
