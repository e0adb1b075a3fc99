# A recovery stopped at a damaged segment that another source had intact

**Symptom.** One flipped bit in an old segment of the only surviving disk made `recover` advise leaving that disk out, although a backup had the segment. That advice voids every transfer after the backup. A model-run test found it.

**Cause.** All entries were read from the longest source.

**Fix.** Each segment comes from the first source that has it intact. The longest source's roots verify the result.

**Test.** `ArchiveCommandTest`, in `assertRecoverableWithoutReplay`: two disks each lack another segment.
