# A warm spare's old backfill released a disk

**Found by** an independent, model-run test of rotation with damaged disks, on real processes.

**Symptom.** One segment was damaged on the three remaining voters and on the warm spare, and no read had noticed. `member retire` succeeded after 1.3 s, and 49,024 entries were lost with that disk. That takes more than f damaged disks.

**Cause.** [A successor's backfill replaces the read-back](release-without-disk-read-back.md), since it has just verified the same data. A spare's backfill may have ended months earlier. The spare also counted its own disk as verified, for every departure until its promotion.

**Fix.** `DepartureTracker` names no successor if that was a complete spare. A spare's backfill verifies its own disk only for the departures that precede its completion.

**Cost.** The release after a warm spare's promotion waits for one pass of f + 1 disks, at up to 200 MB/s: over 40 minutes for 500 GB, by calculation. The promotion waits for nothing. One pass serves all earlier departures, as does a later spare's backfill for its own disk.
An age limit for the backfill would save the passes of a region that rotates often. It was not built, since the ledger does not record that time.

**Test.** `DiskReadBackTest.backfillOfAWarmSpareDoesNotReleaseAVoter`. Its first version passed without the fix: the damage preceded the request, and in so small a ledger the scrub reads everything every 4 s.
