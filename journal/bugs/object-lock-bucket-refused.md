# A bucket with Object Lock refused every upload

**Found by** an independent, model-run test of the public interfaces.

**Symptom.** `archive init` got status 400 from a mock that follows Amazon's documentation. AWS itself was not tested.

**Cause.** Such a bucket requires a checksum, which the SDK sends only on request.

**Fix.** Each upload has `Content-MD5`.

**Cost.** An upload reads its content once more.

**Test.** `S3BucketTest.uploadHasTheChecksumThatObjectLockRequires`.
