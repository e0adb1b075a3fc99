# `status --wait` did not wait for the balance index

**Found by** a model-run reading of the fixes of 0.3.0.

**Symptom.** A voter counted as healthy while it built the index. Replacing or upgrading the voters in turn could so leave a region unable to answer for past balances. No real run has shown that.

**Cause.** No status field described the index.

**Fix.** The status lists the entries that the index lacks, and a voter that lacks over 262,144 is `indexing` and not healthy.

**Cost.** `status --wait` takes longer after a restore, a backfill or an upgrade from 0.1.0.

**Test.** `RegionCommandsTest.statusWaitsForTheBalanceIndex` raises that count in the replies of real replicas.
