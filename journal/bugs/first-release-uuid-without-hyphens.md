# A UUID that 0.1.0 paid without hyphens is paid again by a single transfer

**Found by** an independent, model-run test of the migration.

**Symptom.** Release 0.1.0 paid a CSV row whose `id` had 32 hexadecimal digits, the first a letter. With its hyphens, that UUID was not recorded, could be cancelled, and was paid again.

**Cause.** That release hashed the text as a name, and recorded no claim. The migration cannot invert the hash, so only a client that holds the UUID can find the payment.

**First fix.** The command line and the gateway looked that key up, and for submissions only in a network that began under rules 1. The SDK and the TypeScript client still paid again.

**Fix.** Both clients treat it as a [former key](../former-keys.md), for every bank that did not start migrated.

**Tests.** `uuidThatTheFirstReleasePaidAsANameHasThatOutcome` in `BankMigrationTest`, `FalseHistoryHintTest`, `UetrOnlyResendTest` and `payment-identity.test.ts`.
One test of `UetrOnlyResendTest` replaces the gateway's three earlier ones: they ran on a bank that started migrated, for which 0.1.0 cannot have paid.
