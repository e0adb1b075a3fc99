# Typographic punctuation made a CSV row a conflict

**Found by** an independent, model-run reading of the code.

**Symptom.** `O’Brien` and `O'Brien` were different details.

**Cause.** Only ASCII punctuation was removed.

**Fix.** The details hash omits all punctuation. A row that conflicts is compared again by the hash of 0.4.0. The hash that binds a batch's name is unchanged, so a batch of 0.4.0 can be finished.

**Cost.** Release 0.4.0 reports a conflict for such a row of this release, and a row of 0.4.0 needs its own punctuation.

**Test.** `EditedFileTest.ignoresTypographicPunctuationInCsvDetails` and `recognizesTypographicPunctuationThatTheFourthReleaseHashed`.
