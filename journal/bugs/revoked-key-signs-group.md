# A gateway signed groups with a revoked key

**Found by** an independent, model-run test of the limits.

**Symptom.** `POST /v1/groups/sign` answered 200, and the ledger then failed the group.

**Cause.** Signing needs no replica.

**Fix.** The gateway first asks the voters, and answers 403 if they report the revocation. In an outage it still signs.

**Cost.** One round trip per signature, and at most 3 s.

**Test.** `GatewayTest.servesNoRetainedFeedEntryOnceItsKeyIsRevoked`.
