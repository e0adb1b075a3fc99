# No scrub finds damage in an ID run

**Found by** reading the code, as noted in [ID runs](../id-runs.md).

**Symptom.** A flipped bit in a run on a replica's disk stays until a look-up, a peer or a merge reads it, and then costs the whole run.

**Cause.** The scrubs read entries, configuration proofs and the archive, but no local run.

**Open.** No fix was tried. A scrub could call `IdStore.readPartition` for one partition at a time.

**Test.** `IdRunScrubTest`, an expected failure.
