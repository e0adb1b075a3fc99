# `recover inspect` blamed an intact disk for a gap

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** With one damaged archived block, it called the disk "damaged, incomplete or forged", and advised leaving it out.

**Cause.** Every failure of the audit was attributed to the longest source.

**Fix.** An entry that no source has is reported as a gap, with its position and any archive's error.

**Cost.** None.

**Test.** `RecoverCommandTest.rejectsAForgedOrDamagedSource`.
