# Other regions dropped entries while a region's store was down

**Found by** an independent, model-run test of the archive.

**Symptom.** With one store down, another region deleted entries up to that store's held size, against the manual. Nothing was lost.

**Cause.** A voter checked only its own store, and took the records of the others as current. They can be a whole retention old.

**Fix.** Before a deletion, f + 1 voters of every other region must confirm the prefix, which needs an intact archive if they have dropped any of it. `OVERDUE` counts from the disk's first entry, so it shows a deletion that waits. The manual's sentence was also mistaken about a store that is full but readable, and about a region that has dropped nothing: both still serve their entries.

[A later fix](replacement-drops-while-store-is-down.md) covers replacements, and a region that has dropped nothing.

**Cost.** A region deletes nothing while another is unreachable, has damage, or reads its archive back.

**Test.** `ArchiveStoreCheckTest.noRegionDeletesEntriesWhileAnotherRegionsStoreIsDown`.
