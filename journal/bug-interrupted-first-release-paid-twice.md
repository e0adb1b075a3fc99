# An edited row was paid again if 0.1.0 had paid only the second of two equal rows

**Found by** a model-run review of the fixes for edited batches.

**Symptom.** A run of 0.1.0 is interrupted after its later request was recorded, but not the earlier one. Both rows are then edited, and both were paid.

**Cause.** The search for paid rows that the file lacks tried only the first missing occurrence of each entry. That release recorded no claim that would show the others.

**Fix.** For an entry without a tag, it tries 16 more. An ID cannot be inverted, so some bound is needed: a paid row after more than 16 equal unpaid ones is still missed.

**Cost.** 16 more hashes for each untagged entry of the feed, whenever a batch searches it.

**Tests.** `EditedFileTest.sendsNoEditedRowsOfWhichTheFirstReleasePaidOnlyTheSecond`.
