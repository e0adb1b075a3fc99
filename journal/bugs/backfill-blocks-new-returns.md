# A backfilling region answered no read of a return or a reservation

**Found by** an independent, model-run test of snapshots, on real processes.

**Symptom.** After a region's return by a snapshot, its banks could pay, but could not return a new payment or read a new reservation until the backfill ended.

**Cause.** These reads required a complete index for the bank in the key. A return's key and a reservation's end name no bank, and an incoming payment names another region's.

**Fix.** A key that is found needs no complete index. Only an absence does, and for a key that follows a named entry, only of the positions after that entry.

**What remains.** That another region's payment or group does not exist is known only after the backfill.

**Cost.** None.

**Test.** `SkippedKeysTest.settlementsAfterTheGapNeedNoBackfill` and `skippedEndOfAReservationIsNotReportedAbsent`.
