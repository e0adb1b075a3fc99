# `recover` ignored a quarantined segment

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** One bit was flipped in the trailer of a segment on the only surviving disk. Its replica ran after the disaster, and renamed the file. `recover` then reported a gap, and the only way on was an older backup, which voided 330,001 saved transfers.

**Cause.** `IntactBlockScanner` listed only `.segment` and `.partial` files. The tests damaged only stopped disks.

**Fix.** The intact blocks of `.damaged` and `.detached` files are the last copy of each entry, after those of all sources, since a diverged execution may have written them. They must lead to the sources' roots like any other. Beyond the last root they must replay, and no disk vouches for them. Their end counts as evidence of later entries.

**Cost.** A diverged file that ends after the ledger makes `prepare` ask for `--accept-loss`.

**Test.** `DamagedArchiveRecoveryTest.readsTheIntactBlocksOfQuarantinedSegments` and `prefersAnyOtherSourceToASegmentOfADivergedExecution`, and `DamagedSourceRecoveryTest.keepsEveryEntryOfAQuarantinedLastFile`.
