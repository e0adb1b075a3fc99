# A bad sector under a mapped ID filter stopped the replica

**Found by** an independent, model-run test of the fix for [writes into bad sectors](bad-sector-overwrite-crash-loop.md).

**Symptom.** After the kernel had reclaimed a filter's pages, a look-up made the leader exit with `InternalError`.

**Cause.** Only a filter's first use reads it from the file. Later ones read its mapping, where an I/O error is a signal.

**Fix.** That error is damage of the run, like a wrong checksum. Compiled code may get the error after the read. The line's checksum then fails first, so no ID counts as absent.

**What remains.** If the JVM delivers the error after the probe has ended, the replica still exits, and its next start finds the damage.

**Cost.** None.

**Test.** `IdStoreTest.unreadableMappedFilterIsDamage`.
