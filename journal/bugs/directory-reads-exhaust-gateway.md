# Changes of a large directory exhausted a gateway's heap, or timed out its payments

**Found by** an independent, model-run test of the limits.

**Symptom.** With 10,000 banks, 250 concurrent messages ended the gateway. With one change a second, half of the messages timed out.

**Cause.** Each read downloaded and retained all pages itself. It read them in series, and started again at each new revision.

**Fix.** A read asks only for the revision, and all share one download. That reads all pages at once, in ranges that it takes from the previous directory, or from its own attempt that mixed revisions.

**What remains.** A download still needs one round trip, and the transfer time of all pages, without a change. Sending only the changed entries would need a new call.

**Cost.** One more round trip after each change.

**Test.** `DirectoryTest.concurrentReadsShareOneDownload` and `readsSeveralPagesAndKeepsThemInASnapshot`. No test in the suites covers the rate of changes.
