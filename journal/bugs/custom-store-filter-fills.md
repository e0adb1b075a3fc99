# A custom store's filter turns refusals of new IDs into unknown

**Found by** an independent, model-run reading of the SDK.

**Symptom.** After 100,000 transfers and a restart, a client whose store has only `load` and `save` says unknown for about a third of new IDs in an outage. It gives no wrong answer.

**Cause.** The state carries the sent IDs in a Bloom filter of 32 KiB.

**Fix.** The filter grows by segments of 128 KiB to 2 MiB, with 12 hashes each. The first segment keeps the old layout, so old states open unchanged.

**Cost.** No ID may be forgotten, and such a store rewrites the whole state before each request: by calculation 416 KiB after 100,000 transfers. The growth therefore ends at about 4 MiB and 1.9 million IDs, after which the last segment fills.
A store avoids the filter by overriding `getSentIds`. A filter that 0.3.0 has filled keeps its false positives.

**Tests.** `StateStoreTest.customStoreRefusesNewIdsAfterManyTransfers` and `SentIdFilterTest`, whose case of 4 million keys is expected to fail.
