# An unreadable file of older sent IDs stopped every payment

**Found by** a model-run reading of the SDK, and then shown in a test.

**Symptom.** While `.sent.old` or `.sent.archive` could not be read, each submission ended as unknown without being sent.

**Cause.** A sender checks that no other process has refused its ID since the submission began. That look-up read all files, although such a refusal is in the newest.

**Fix.** The check uses what is readable. If the files rotate and the older ones cannot be read, a refusal may have moved there unseen, so the submissions that began earlier are not sent.
Treating the error like damage was rejected: another process may still read the files and refuse. A refusal needs all files, as before.

**Cost.** None.

**Tests.** `OpenSubmissionTest.paysButRefusesNothingWithAnUnreadableArchive` and `seesARefusalOrItsRotationWithAnUnreadableArchive`.
