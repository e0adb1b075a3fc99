# A full disk gave the exit code of a usage error, and left empty key files

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** `backup create` and `ledger follow --output` exited with 2 if they could not create a file. `keygen` and `init` left an empty key file, which blocked their repetition.

**Cause.** The JDK reports ENOSPC with the same class as a bad path. Nothing removed a new file after a failed write.

**Fix.** The faults of a disk, and the limit on open files, exit with 1. A failed write of a secret deletes its file, and a failed `init` deletes all that it created.

**Cost.** The faults are recognized by the C library's English text, so translated messages still exit with 2.

**Test.** `HostEnvironmentTest`.
