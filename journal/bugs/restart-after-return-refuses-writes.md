# A rolling restart made a returned region refuse writes until its backfill ended

**Found by** an independent, model-run test of the core.

**Symptom.** A region returned by a jump and gave receipts. After three of its four voters had been restarted in turn, it refused every write with `catching_up`.

**Cause.** The IDs of the skipped batches were only in memory, so a restarted voter took its gap for one with unknown IDs.

**Fix.** Each flush of the index stores those IDs with its coverage, and a jump ends with a flush. A start restores them unless its snapshot is newer than that coverage.
They are a second record with its own version, which 0.2.0 ignores.

**Cost.** 20 bytes per skipped ID in each flush, at most 10 MB, until the backfill ends.

**Tests.** `RegionReturnTest.regionKeepsItsSkippedIdsThroughARollingRestart`. Another test there relied on a restart to forget the IDs. It removes the stored record
first, and makes the same assertions.
