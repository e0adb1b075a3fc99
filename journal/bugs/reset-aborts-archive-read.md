# One interrupted S3 response ended a backup, an audit or an extraction

**Found by** an independent, model-run test of the public interfaces.

**Symptom.** A connection closed inside one `GetObject`, and the command exited with 1.

**Cause.** The SDK does not retry an `IOException` of a response's reader.

**Fix.** The reader throws the exception that the SDK retries, for up to three attempts.

**Cost.** None.

**Test.** `S3BucketTest.interruptedResponseIsRequestedAgain`.
