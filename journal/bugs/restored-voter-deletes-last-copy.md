# A restored voter deleted the last copy of archived entries

**Trigger.** A region's only archive is lost. A voter starts on a restored backup, or on an old disk, that has the entries.

**Effect.** It installed a snapshot, and deleted every file below that snapshot's retention floor. A removed voter with such files also reported that its disk could be erased.

**Cause.** The ledger's records say that the archive had a range when it was read back. A running replica raised its floor only while its scrub knew of no damage, but a start took the floor from the snapshot.
That check was too weak anyway: a scrub that has just started knows of no damage.

**Fix.** The floor now says only what a replica need not fetch. Each deletion follows a read-back of that one object, by the replica that deletes it. A failed read-back starts the repair, for which the kept copy is a source.
A removed voter with such a copy waits until one region confirms the dropped prefix. Each voter thus reads each object once, instead of f + 1 voters.

| rejected option | reason |
| --- | --- |
| Keep the floor low until the archive is verified | A voter that returns after a long outage would fetch its whole gap, and could not complete while the archive is down. |
| Check only that the object exists | A damaged object would pass. |

No root verifies a part of a segment, so such a file is renamed to `.detached`, and is deleted after the same read-back.

A backup has no ID runs. A range with a final run therefore cannot be uploaded again from one: the operators disable the archive, and the voters build the run.

**Tests.** `ArchiveFaultTest.voterWithTheLastCopyKeepsItUntilTheArchiveHasIt` and `removedVoterWithTheLastCopyIsNotReleased`, each with a mutation.
