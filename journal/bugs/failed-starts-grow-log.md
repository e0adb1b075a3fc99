# A restart loop filled the disk

**Found by** an independent, model-run test of the core.

**Symptom.** Fifty starts that failed on a busy port added 216 MiB to the log of an idle network.

**Cause.** Every process began a new log file of 8 MiB, and pruned only after it had three snapshots of its own.

**Fix.** A start zeroes the unused tail of the last file and continues there. If it finds more than eight snapshots, it prunes to the second newest. Binding all ports
first would have cured only this one reason for a failed start.

**Cost.** A start may write up to 8 MiB of zeros.

**Tests.** `WriteAheadLogTest.shortLivedProcessesShareOneFile` and `DiskFaultTest.restartLoopKeepsTheLogAndTheSnapshotsBounded`.
