# A replica among 1,000 did not start with 20,000 open files

**Found by** running one host of `thousand-replicas.toml`.

**Cause.** The clients' share left 2,048 files of any limit up to 22,048. That sufficed for 512 voters.

**Fix.** It leaves at least a fifth. A limit of 20,000 now admits 16,000 clients instead of 17,952, and 1,488 voters.

**Test.** `OpenFileShareTest`.
