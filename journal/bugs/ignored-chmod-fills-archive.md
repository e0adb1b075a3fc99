# Voters uploaded one range for ever, and reported no problem

**Found by** an independent, model-run test of the public interfaces.

**Symptom.** On a file system with fixed modes, the voters wrote 128 files for 16 segments in two minutes and recorded none, while `archive status` succeeded.

**Cause.** A file with another mode than 0440 counts as damaged, and the uploader of a damaged range began again at once. Only the monitor's probe could set a problem.

**Fix.** A file whose mode does not change is deleted, and its creation fails, so `archive init` refuses such a directory. For any other cause, the status names a failing upload and repeated damage, and the delay between damaged uploads doubles from 4 s to 68 minutes.

**Cost.** A repair of such a store takes effect after the current delay, or the next `archive set`.

**Test.** `ArchiveStoreCheckTest`. No test of the suite has a file system that ignores `chmod`.
