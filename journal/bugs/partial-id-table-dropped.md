# Repeated returns by snapshot dropped known IDs

**Found by** an independent, model-run reading of the ID index.

**Symptom.** After repeated snapshot installations during one backfill, the index had a gap at entries that the replica had executed. Its region takes no writes while too many voters have such a gap.

**Cause.** Each installation leaves two tables with parts of ranges. Their limit counted the capacity of their arrays, and the table below a gap has the arrays of a whole range, or of two if transfers have two keys. The dropped table's entries were indexed again only when the ordinary backfill reached the rest of their range.

**Fix.** The table below a gap is copied to arrays of its size, and tables are dropped only if they cover more than four ranges of positions. That takes at least three installations. The rest of a dropped table's range is then fetched ahead of the other entries.

**Cost.** One copy of up to a table at each installation.

**Test.** `IdStoreTest.keepsThePartialTablesOfRepeatedSnapshotInstallations`.
