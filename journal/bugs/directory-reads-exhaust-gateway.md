# Changes of a large directory exhausted a gateway's heap, or timed out its payments

**Found by** an independent, model-run test of the limits.

**Symptom.** With 10,000 banks, 250 concurrent messages ended the gateway. With one change a second, half of the messages timed out.

**Cause.** Each read downloaded and retained all pages itself. It read them in series, and started again at each new revision.

**Fix.** A read asks only for the revision, and all share one download. That reads all pages at once, in ranges that it takes from the previous directory, or from its own attempt that mixed revisions.

That download still needed one round trip, and the transfer time of all pages, without a change. A replica now keeps the 16 revisions that were read most recently, and the client asks for the revision of its first call.
Replicas of 0.4.0 ignore that field, and the client then repeats the download as before.

**Cost.** One more round trip after each change, and at most 4 MiB of references in a replica.

**Test.** `DirectoryTest.concurrentReadsShareOneDownload`, `readsSeveralPagesAndKeepsThemInASnapshot` and `downloadEndsWithOneRevisionAlthoughTheDirectoryChangesBetweenItsPages`.
