# An S3 archive crashed every voter of its region

**Found by** two independent, model-run tests of the packaged program.

**Symptom.** `archive init` with a bucket ended with `NoClassDefFoundError`. `archive set` succeeded, and then every voter crashed, again at each start, since the setting is in the ledger.

**Cause.** The AWS SDK needs SLF4J, which the distribution gave only to `kestrel gateway`. The stores caught exceptions, but no `LinkageError`. The S3 tests ran on Maven's class path, and CI skipped them if it lacked a tool.

**Fix.** SLF4J is in `lib/`, so a crashed region starts again with no other step. A class that fails to load, and an operation that a file system does not support, are failures of the store. With `CI=true`, a missing tool fails `.ci/run`.

**Cost.** Two small jars on every class path.

**Test.** `archive_to_bucket` in `bin/check-distribution`, which runs the commands and four replicas through the launcher against SeaweedFS; `S3BucketTest`.
