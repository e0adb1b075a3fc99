# A disk error at the start exited with the code of a usage error

**Found by** an independent, model-run test that replayed the bug reports of other ledgers.

**Symptom.** On a read-only volume, `kestrel server` exited with 2, after which the systemd unit does not restart it.

**Cause.** The product's own refusals of a file and the kernel's errors had the same exception class.

**Fix.** The refusals are `InvalidFileException`. A server exits with 1 for the others, and logs `storage_failed` if they concern its data directory.

**Tests.** `DataOwnershipTest.diskErrorAtTheStartIsNoUsageError`.
