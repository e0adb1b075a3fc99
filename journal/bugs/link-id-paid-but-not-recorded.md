# A UETR with the prefix of links was paid, and then certified as absent

**Found by** an independent, model-run test of limits.

**Symptom.** A payment whose ID starts with `ff554554-524c-4b0` settled. Look-ups said `not_recorded`, and a resend was refused.

**Cause.** A look-up maps such an ID to the namespace of links, and a submission does not.

**Fix.** Every parser, the SDK and the TypeScript client reject such a key, in submissions, cancellations and look-ups of payments. The replicas are unchanged.

**Cost.** 16 in 2^64 prefixes are unusable. A payment that 0.4.0 made under one is found only by its position.

**Test.** `PaymentIdentityTest.rejectsTheIdOfALink`, and "rejects the ID of a link" in `payment-identity.test.ts`.
