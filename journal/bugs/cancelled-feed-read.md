# A feed skipped entries after a cancelled call

An independent, model-run test of the clients found it. After `cancel` or `orTimeout` on a `readNext` future, the application never saw the next credit.

**Cause.** The SDK took the call for open, and dropped the page that it could not deliver.

**Fix.** A call counts as finished once the application's future is done. The next call drops the page only if that future accepted it. A first attempt checked that right after completing the call, and repeated every page that was ready before the call had been wired to its future.

**Cost.** None.

**Test.** `FeedTest.keepsTheEntriesOfACallThatTheApplicationEnded`.
