# A flush under a higher retention floor confirmed the whole history

**Found by** seeds 101825 and 104141 of the campaign `archive`.

**Symptom.** After an `archive disable`, the ledger recorded that a region stores its first entries again, although no flush of its voters had covered them since. No loss was shown.

**Cause.** A voter confirms its history from its last flush, which covers the positions from the retention floor on. It repeats the flush after it has lacked entries.
If the files below the floor were still there when the floor fell, it never lacked any. That happens if their deletion was pending, or if a restart began from a snapshot with the former floor.

**Fix.** `StoredHistory` remembers the floor of its flush, and flushes again if the floor is lower.

A first attempt took the first seed for a fault of the checker, and let that count entries whose files were never deleted. The second seed failed with that too, so the checker's change was undone.

**Cost.** One more flush after a disable.

**Test.** `CampaignTest.flushAboveAFormerRetentionFloorConfirmsNoLowerEntry`. Both seeds pass with the fix on the commit that failed the second.
