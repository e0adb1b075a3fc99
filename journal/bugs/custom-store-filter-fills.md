# A custom store's filter turns refusals of new IDs into unknown (open)

**Found by** an independent, model-run reading of the SDK.

**Symptom.** After 100,000 transfers and a restart, a client whose store has only `load` and `save` says unknown for about a third of new IDs in an outage. It gives no wrong answer.

**Cause.** The state carries the sent IDs in a Bloom filter of 32 KiB.

**Fix.** None was built. No ID may be forgotten, a filter needs at least 7 bits per ID for 1% of false positives, and such a store rewrites the whole state before each request.
A growing filter would therefore write about 1 MB per request after a million transfers. A store avoids the filter by overriding `getSentIds`.

**Tests.** `StateStoreTest.customStoreRefusesNewIdsAfterManyTransfers` is expected to fail.
