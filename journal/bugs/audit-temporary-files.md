# An audit could miss a repeated ID after its temporary files were deleted

**Found by** an independent, model-run reading of the audit, as a lead.

**Symptom.** In a test, ten repeated IDs passed once the files had been removed, as a cleaner of `/tmp` would do during a long audit.

**Cause.** Each append created the file if it was absent.

**Fix.** The audit counts the bytes of each file, and fails if it reads another number.

**Tests.** `LedgerAuditorTest.failsIfItsTemporaryFilesWereDeleted`.
