# `--unchanged` is implied for an edited file (open)

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** A row is inserted into a batch that 0.1.0 paid, and a run of 0.2.0 is killed. The next run swaps the results of two rows of equal amounts. The totals are
right.

**Cause.** `ResultFile` accepts any newer `.partial` file as proof that the file is unchanged, and both releases write that name.

**Fix.** Not tried yet: require the option.

**Tests.** None yet.
