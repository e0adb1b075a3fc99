# One paused process made every submission of its profile hang

An independent, model-run test of the clients found it. A `feed --follow` was stopped while it saved. The gateway then gave no reply in 40 s, with a timeout of 5 s.

**Cause.** The wait for the state file's lock had no timeout, and no deadline covered an outcome that waited for its save.

**Fix.** The lock is polled for 200 ms. A receipt then keeps its size in `.sent`, and a read repeats the save until its deadline, whose error names the lock. An outcome that still waits for any store at its deadline is unknown. Appends run on a worker, so that a hung disk does not stop the timers.

**Cost.** While the lock is stuck, receipts take up to 400 ms longer, and reads of a longer ledger fail. A hung store ends a submission up to 400 ms after its deadline. Closing a connection still waits for the store.

**Test.** `StateStoreTest.endsASubmissionAtItsDeadlineWhileTheSaveHangs`, and `SentIdsTest` with a second process.
