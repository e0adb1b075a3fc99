# A submission whose wait was not recorded was sent after another process had refused its ID

**Found by** an independent, model-run reading of the SDK.

**Symptom.** One process queued a transfer while its `.sent` file was unwritable. Another refused the same ID. The first then paid it.

**Cause.** `recordWaiting` ignored a failed read or sync, so the refusal found no wait to cancel.

**Fix.** Such a submission is never sent. It fails with `STATE_NOT_SAVED`, like one whose own record cannot be written.

**Tests.** `OpenSubmissionTest.doesNotSendAnIdWhoseWaitNoOtherProcessCouldSee`.
