# `--unchanged` paid the wrong one of two rows

**Found by** an independent, model-run reading of the code.

**Symptom.** Release 0.2.0 paid the row for `2027.1`, and not the one for `2027.10` above it. `--unchanged` paid the first again.

**Cause.** Their tags are equal, and the first row with a tag took the payment.

**Fix.** A row first takes the payment with its own position and tag.

**Cost.** None.

**Test.** `EditedFileTest.matchesAnUnchangedBatchByPositionWhereOnlyTrailingZerosDiffer`.
