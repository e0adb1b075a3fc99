# An archive that hung could not be replaced

**Found by** an independent, model-run test of the archive.

**Symptom.** After a mount had blocked, `archive set` with a healthy directory left that one empty, and `archive status` blamed it.

**Cause.** A call to a directory had no timeout. The monitor waited for its probe of the former store, and the scrub, the pruner and the reads for theirs.

**Fix.** Each call to a directory runs on a thread of its own, and fails after 20 s; an upload or a listing after 2 minutes. Once eight calls are blocked, further ones fail at once. Any other exception of a directory is a failure of the store too.

**Cost.** One hand-over between threads per call. The change of store takes effect up to 20 s late.

**Test.** `TimeLimitedObjectStoreTest`.
