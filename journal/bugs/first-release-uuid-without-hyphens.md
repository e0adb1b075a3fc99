# A UUID that 0.1.0 paid without hyphens is paid again by a single transfer

**Found by** an independent, model-run test of the migration.

**Symptom.** Release 0.1.0 paid a CSV row whose `id` had 32 hexadecimal digits, the first a letter. With its hyphens, that UUID was not recorded, could be cancelled, and was paid again.

**Cause.** That release hashed the text as a name, and recorded no claim. The migration cannot invert the hash, so only a client that holds the UUID can find the payment.

**Fixed.** Look-ups and cancellations of the command line and the gateway also try that key. Such a cancellation links the two keys for good.
In a network that began under rules 1, their submissions look it up first too (`LegacyIdResolver`), with one read per 512 such IDs.

**Open.** The SDK and the TypeScript client take a key as it is. Submissions are also not checked in a later network, against which 0.1.0 can still have run.
Three of eight random UUIDs start with a letter, so a look-up first would add a read to that share of all plain transfers, and replace their refusals in an outage by read errors.
The name's key as an alternate ID needs no read, but a client does not know without one whether its bank has an old history. An unverified hint in the session, like that of the request format, would tell it.

**Test.** `doesNotPayAUuidThatTheFirstReleasePaidWithoutHyphens` in the gateway's `PaymentIdentityTest`, expected to fail.
