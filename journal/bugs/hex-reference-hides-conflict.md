# A reference of 32 hexadecimal digits turned conflicts into saved

**Found by** an independent, model-run test of the clients.

**Symptom.** A reused ID, the IDs of two payments and a second UETR all got `saved`.

**Cause.** Such a reference counted as one that 0.1.0 derived, even on a new submission and in a new network.

**Fix.** The exemption applies only to a recorded entry of a bank that has history, in Java and TypeScript.

**What remains.** For such a bank it also covers later entries, since a submission does not read the migration's position. `BankMigrationTest.comparesAHexadecimalReferenceThatFollowsTheMigration` is expected to fail.
An entry does not show whether its bank had migrated. Using the position only where a client has read it would give two clients different final answers, so a fix needs it in every submission and look-up, in Java and TypeScript. That was not built. No money moves either way.

**Cost.** None.

**Test.** `PaymentIdentityTest.comparesAReferenceThatResemblesThatOfAnEarlierRelease`, and "compares a submission's reference of 32 hexadecimal digits" in `payment-identity.test.ts`.
