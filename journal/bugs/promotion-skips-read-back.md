# A change of acceptors reads no archive back

**Found by** an independent, model-run test of acceptors with archives, on real processes. It is open.

**Symptom.** Two regions had archives, and had dropped 917,504 entries. One segment was deleted from the archive of the non-acceptor. `set-acceptors` then made that region the only acceptor, and reported that saved data survives the loss of all other regions. After that loss, the audit found no copy of the segment's 65,536 entries.
When all segments were deleted instead, the voters noticed, and the command was refused until they had repaired the archive.

**Cause.** A voter confirms its archive if it knows of no damage, and the scrub needs 23 days for 500 GB. Only a retirement or a removal [starts a read-back](release-without-read-back.md).

**Possible fix, not tried.** `DepartureTracker` could list a change of acceptors as it does a retirement. The bound on losses would then renew only after the read-back.
