# The uploader did not report a bucket whose versioning was suspended

**Found by** `ArchiveStoreCheckTest`, when another fix made its observed voter the uploader.

**Cause.** Only a request for a signature made a voter repeat the check of write-once protection. The uploader gets none. The range was not recorded, and the other voters reported the problem.

**Fix.** A voter applies the same check to its own uploads.

**Cost.** None.

**Test.** `ArchiveStoreCheckTest.uploadWithoutVersionsIsNotRecordedInAWriteOnceBucket`, unchanged.
