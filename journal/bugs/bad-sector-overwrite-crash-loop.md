# A write into a bad sector stopped a replica at every start

**Found by** an independent, model-run test of disk faults, on ext4.

**Symptom.** One unreadable sector under `durable-address`, a log file's header, the end of the proofs or an epoch key made the replica exit with `storage_failed`, mostly at every start.

**Cause.** The kernel reads a page before it changes a part of it, so the write failed and never reached the device. Only reads handled bad sectors, and the simulated ones never failed a write.

**Fix.** The rule is in `BadSectorFile`, which every store of a replica uses. If a write or a truncation fails, and starts or ends inside a sector that cannot be read, that sector is overwritten with the zeros that reads already return for it, and the change is repeated.
Any other failure still stops the replica.

`SimulatedDisk` fails a partial write of a bad sector. Half of the campaign's corrupt disks now have such a sector.

**Cost.** None without a failure.

**Tests.** `BadSectorWriteTest`, and `DiskFaultTest.voterRecoversFromAnUnreadableSector`, of which 3 cases failed with the new disk.
