# A transfer without an ID stopped all submissions of its connection

An independent, model-run test of the clients found it. Later transfers of other banks had no outcome, even at their deadline.

**Cause.** The exception was thrown on the connection's thread, inside the poll of the inbox, which never ran again. An exception likewise ended any periodic timer.

**Fix.** `Transfer` rejects a null ID on the caller's thread. A periodic task is scheduled again after an exception.

**Cost.** None.

**Test.** `SubmissionTest.rejectsATransferWithoutAnIdOnTheCallersThread` and `StoppableSchedulerTest`.
