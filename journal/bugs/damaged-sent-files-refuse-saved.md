# The SDK trusted damaged files of sent IDs

**Found by** a model-run search for siblings of [the TypeScript client's damaged index](damaged-index-refuses-saved.md).

**Symptom.** After a zeroed sector or a flipped bit in a `.sent` file or an archived run, or a truncated run, the SDK refused saved IDs in an outage.
So did a running process whose files had been deleted. The gateway and the command line use the same code.

**Cause.** The records had no checksum, and a zero value counted as padding.

**Fix.** Processes of 0.2.0 may share the files, so a new layout was rejected, and a checksum is itself a record. In the log, a trailer follows each
group of up to 255 records. Damage that destroys the trailer too shows as consecutive values that no release writes, which also protects the records of 0.2.0
against a lost sector. A damaged log makes every ID unknown, and its archived run inherits that mark. A run has a checksum per page and its record count in its name.
A search verifies only the two records between which it ends: a whole run can have 1 GiB, which each command would have to read. Merges skip a damaged run.
A process also checks that its own first record is still present.

**Cost.** 16 bytes per sync or 255 records. Not detectable: a flipped bit in a record of 0.2.0, and files that are deleted or lose their end while no process runs.

**Tests.** `DamagedSentIdsTest`, and `StateStoreTest.paysAndReadsButRefusesNothingWithADamagedLog`.
