# Cancelling `readAcrossGaps` dropped a page of credits

**Found by** an independent, model-run test of the SDK.

**Symptom.** After `cancel` or `orTimeout`, the feed skipped entries without an error.

**Cause.** The method returned a dependent stage. The inner call stayed open, and its future, which nobody held, accepted the page. `feed --follow` likewise went on after a second timer, with its call open.

**Fix.** It is one call, whose timeout starts again while the feed advances. The command waits for the call's own end.

**Cost.** None.

**Test.** `FeedTest.endedReadAcrossGapsLosesNoEntry`.
