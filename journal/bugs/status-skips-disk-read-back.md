# `status --wait` released a retired region before the read-back of the disks

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** One bit was flipped in the same segment of every remaining voter, whose disks were slow. After a retirement, `status --wait` exited with 0, which the manual gives as the sign to wipe the retired disks. That segment was then lost.

**Cause.** [The read-back](release-without-disk-read-back.md) held back `can_be_switched_off`, but the status reported only that of the archive.

**Fix.** A voter reports the entries that it has yet to read back since the latest retirement, from the moment that it executes it. `status`, the dashboard and `kestrel_unverified_entries` show them.

**Cost.** After a retirement, `status --wait` takes as long as the read-back: over 40 minutes for 500 GB, by calculation. So it does after the upgrade of a network with an earlier retirement, whose disks have no evidence of a read-back. Exempting that case was rejected, since its retired disks may still be waiting for their wipe.

**Test.** `DiskReadBackTest.statusReleasesARetiredRegionOnlyAfterTheRepair` with its mutation, and `RegionStatusTest`.
