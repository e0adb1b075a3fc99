# A backup can fail a replica's start

**Found by** an independent, model-run test of the operator's tools, by reading. Only a unit test has shown it.

**Symptom.** A replica that starts at the same moment as `backup create` exits, because its data directory "is in use".

**Cause.** The backup finds out whether a replica runs by briefly taking a shared lock.

**Fix.** A start waits for a shared lock, for up to a minute. Another replica's lock still fails it at once.

**Tests.** `FileStorageTest.opensDirectoryWhileAnotherProcessChecksWhetherItIsInUse`.
