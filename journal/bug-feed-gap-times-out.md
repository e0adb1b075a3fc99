# A feed failed on a slow link where other banks had many entries

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** At 2 Mbit/s, with 1,200,000 entries of another bank before the bank's own 100,000, `feed` failed at its deadline, and a new `--batch` file sent nothing.

**Cause.** No entry can be returned until the reader has crossed such a gap. The commands gave up at the first timeout, although the reader advanced, and a new process started again.

**Fix.** They use `Feed.readAcrossGaps`, which repeats the call if a verified step was completed within the timeout. Faster scans would only have moved the limit.

**Cost.** An outage that begins in a gap is reported after up to two timeouts.

**Test.** `PagedReadTest.readsAcrossAGapOfAFeedForAsLongAsItAdvances`.
