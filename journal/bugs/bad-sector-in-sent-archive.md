# A bad sector in an archive of sent IDs could end the client

**Found by** a model-run search for siblings of [the same fault in a replica](bad-filter-sector-stops-replica.md).

**Symptom.** By reading: a look-up of the page raised `SIGBUS`, which is an `InternalError` in Java code and ends the JVM in the checksum's intrinsic.

**Cause.** The runs were mapped.

**Fix.** A search reads whole pages from the file, and verifies each. An unreadable page makes its IDs unknown, like a wrong checksum, and merges skip its run.

**Cost.** About three reads of 4 KiB per run and look-up, and one file descriptor per run. Sending a new ID looks nothing up there; a refusal does.

**Test.** `DamagedSentIdsTest.treatsAnUnreadablePageOfAnOpenRunAsDamage`.
