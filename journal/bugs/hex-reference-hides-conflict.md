# A reference of 32 hexadecimal digits turned conflicts into saved

**Found by** an independent, model-run test of the clients.

**Symptom.** A reused ID, the IDs of two payments and a second UETR all got `saved`.

**Cause.** Such a reference counted as one that 0.1.0 derived, even on a new submission and in a new network.

**Fix.** The exemption applies only to a recorded entry of a bank that has history, in Java and TypeScript.

**What remains.** For such a bank it also covers later entries, since a submission does not read the migration's position. `BankMigrationTest.comparesAHexadecimalReferenceThatFollowsTheMigration` is expected to fail.

**Cost.** None.

**Test.** `PaymentIdentityTest.comparesAReferenceThatResemblesThatOfAnEarlierRelease`, and "compares a submission's reference of 32 hexadecimal digits" in `payment-identity.test.ts`.
