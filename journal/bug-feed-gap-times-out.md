# A feed failed on a slow link where other banks had many entries (open)

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** At 2 Mbit/s, with 1,200,000 entries of another bank before the bank's own 100,000, `feed` failed at its deadline, and a new `--batch` file sent nothing.

**Cause.** No entry can be returned until the reader has crossed such a gap. Each empty scan waits for a backward page, and both share one step size, which those pages keep small.

**Failed attempt.** The commands repeated the call for as long as the reader advanced. On real processes, `feed` had then received over 149 MB and had not ended after 12 minutes, against 78 s without the gap. That was undone.

**Left to try.** Give scans their own step size, and as much time as the backward pages.

**Test.** `PagedReadTest.crossesAGapOfAFeedOnASlowLink` is expected to fail.
