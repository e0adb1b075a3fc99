# No scrub found damage in an ID run

**Found by** reading the code, as noted in [ID runs](../id-runs.md).

**Symptom.** A flipped bit in a run on a replica's disk stayed until a look-up, a peer or a merge read it.

**Cause.** The scrubs read entries, configuration proofs and the archive, but no run.

**Fix.** `RunScrubber` verifies one partition of a certified run every 2 s, or its filter if the run is remote. [The repair](damaged-run-deleted-whole.md) then replaces only what is damaged.

**Cost.** 220 KB/s of reads.

**Test.** `IdRunScrubTest`.
