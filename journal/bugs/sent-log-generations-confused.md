# A process missed a generation of sent IDs that began like the previous one

**Found by** an independent, model-run reading of the SDK.

**Symptom.** After a rotation, a running process took sent IDs for new ones.

**Cause.** It recognized a file by its first record, and some records repeat, such as that of the network epoch.

**Fix.** Each new file starts with a record that has a random key. A process of 0.2.0 writes none, and repeats a record whenever it resubmits an ID.
So a reader detects a rotation by the time and size of `.sent.old`, and then reads files without that record again.

**Tests.** `SentIdsTest.tellsApartTwoGenerationsThatStartWithTheSameWrite` and `tellsApartTwoGenerationsOfRelease020ThatStartWithTheSameRecord`.
