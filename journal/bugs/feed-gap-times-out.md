# A feed failed on a slow link where other banks had many entries

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** At 2 Mbit/s, with 1,200,000 entries of another bank before the bank's own 100,000, `feed` failed at its deadline, and a new `--batch` file sent nothing.

**Cause.** No entry can be returned until the reader has crossed such a gap. Each empty scan waited for a backward page, which took about half a second on that link.
The commands also gave up at the first timeout, although the reader advanced, and a new process started again.

**Failed attempt.** Only repeating the call while the reader advanced: `feed` had then received over 149 MB and had not ended after 12 minutes.

**Fix.** Scans and backward pages get equal time, and a sparse scan does not increase the step size. The commands use `Feed.readAcrossGaps`, which repeats the call if a step was
completed within the timeout. In one run, `feed` then took 85 s, against 78 s without the gap.

**Cost.** An outage that begins in a gap is reported after up to two timeouts. By calculation, a sparse feed takes up to twice as long on a slow link.

**Tests.** `PagedReadTest.crossesAGapOfAFeedOnASlowLink` and `readsAcrossAGapOfAFeedForAsLongAsItAdvances`.
