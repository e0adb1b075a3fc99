# `recover extract` ended silently at a damaged object

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** One flipped bit in the second object, or a delete marker on it, gave exit code 0 and 64,514 of 1,048,576 entries. The recovery then voided the rest.

**Cause.** The first segment without an intact object counted as the archive's end. `ListObjectsV2` also omits the keys under a delete marker.

**Fix.** The listing uses object versions. At a gap, the command names it and exits with 1. It copies every later object, damaged ones too, to segment files beyond the output's snapshot.
`inspect` and `prepare` [join those](recovery-ignores-stored-entries.md) with other sources block by block, or stop with the gap as evidence. Further options of `extract` would have needed a second way to join sources.

The entries of the last, incomplete request are kept too, in `incomplete-request/`. A disk that has dropped that segment needs them.

**Second fix.** An archive that lacked only its last objects looked like an older one. Each upload now writes its catalog, also in a directory, and `extract` names the segments that a catalog lists and the store lacks.
It does the same if the archive of a recovered network ends before that recovery's entries, whose output `inspect` used to reject.

A store that has lost the catalog too is an older archive, byte for byte, and so is a directory of 0.4.0. But a range is archived only after a later entry has certified its ID runs. So every archive is evidence of later entries, and `prepare` stops unless a source goes beyond it.

**Cost.** An object that a liar or an abandoned upload left beyond the end needs `--accept-loss`, as does a recovery from archives alone. A directory has one more small object per range.

**Test.** `DamagedArchiveRecoveryTest`, `S3ObjectStoreTest.listsAnObjectUnderADeleteMarker`.
