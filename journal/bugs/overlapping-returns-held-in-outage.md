# Two overlapping calls of one return were held through an outage

**Found by** an independent, model-run check of recorded histories on real processes.

**Symptom.** Neither call was refused, and the return was paid when its region came back. Two overlapping payments were refused.

**Cause.** A call that still read waited while any other call had its key open, so each waited for the other. [The fix for submissions](concurrent-duplicates-not-refused.md) did not cover calls, such as returns, commits and payments by name.

**Fix.** Only a key that a request may carry keeps a call waiting. Calls with equal keys are refused together. One that shares only some keys with another ends as unknown.

**Test.** `OpenSubmissionTest.refusesConcurrentCallsOfANewIdTogether`.
