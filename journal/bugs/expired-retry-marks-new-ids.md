# A retry of an expired request made new IDs look pending

**Found by** an independent, model-run reading of the SDK.

**Symptom.** In an outage, a new ID was unknown instead of refused, for good.

**Cause.** The IDs shared a look-up, which named the retry's expiry. Voters just behind that time sign no absence, as they do for an ID in a batch.

**Fix.** IDs with and without an expired request have separate look-ups.

**Cost.** One more look-up.

**Test.** `RefusalTest.retryOfAnExpiredRequestDoesNotMakeANewIdLookPending`.
