# A process missed a generation of sent IDs that began like the previous one

**Found by** an independent, model-run reading of the SDK.

**Symptom.** After a rotation, a running process took sent IDs for new ones.

**Cause.** It recognized a file by its first record, and some records repeat, such as that of the network epoch.

**Fix.** Each new file starts with a record that has a random key.

**Tests.** `SentIdsTest.tellsApartTwoGenerationsThatStartWithTheSameWrite`.
