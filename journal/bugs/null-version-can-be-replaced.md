# One replica could replace an object that was older than its bucket's versioning

**Found by** an independent, model-run test of the public interfaces.

**Symptom.** After versioning was enabled, `archive init` called the bucket write-once. One `PutObject` of `owner` then made every voter stop using it.

**Cause.** S3 gives such an object the version `null`. The store treated that as no version, and read the newest.

**Fix.** A read asks for the recorded version, then for `null`, and only then for the newest. Voters of a write-once bucket sign no upload without versions, and probe the bucket again when they see one.

**Cost.** One more request for an absent object, and for each read of a copied bucket.

**Test.** `S3ObjectStoreTest.newerVersionsReplaceNoObjectThatIsOlderThanTheVersioning`, against SeaweedFS; `ArchiveStoreCheckTest.uploadWithoutVersionsIsNotRecordedInAWriteOnceBucket`.
