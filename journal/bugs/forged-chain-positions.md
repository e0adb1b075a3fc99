# `backup verify` cannot check a snapshot's chain positions

**Found by** the [design of backups](../backup.md), which listed it as a limit.

**Symptom.** A backup with true entries and a forged header in its snapshot is called valid, and restores a faulty replica.

**Cause.** The headers, the cut and the histories of terms and days follow from batches, which a backup does not have.

**Fix.** The positions cannot be verified offline, so `backup restore` does not copy them. It writes the audited state as snapshot 0, in snapshot format 3. The replica starts as with an empty disk,
and jumps to a snapshot that f + 1 voters have signed. It takes from the backup only which regions and voters to ask. The restored entries become visible with that jump, which compares them with the certified tree.

Asking peers to confirm the backup's own snapshot was rejected: they keep one for about a minute.

**Cost.** A restored replica serves no entries before f + 1 voters answer it. It downloads one snapshot, and reads each segment's index once. Kestrel 0.2.0 cannot start on a directory that this version has restored.

**Tests.** `BackupCommandTest.restoresNoForgedChainPosition`. `restoredReplicaVotesAndKnowsOldIds` restores a forged backup, and then needs that replica's vote.
