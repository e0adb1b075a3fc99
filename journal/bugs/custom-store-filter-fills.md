# A custom store's filter turns refusals of new IDs into unknown

**Found by** an independent, model-run reading of the SDK.

**Symptom.** After 100,000 transfers and a restart, a client whose store has only `load` and `save` says unknown for about a third of new IDs in an outage. It gives no wrong answer.

**Cause.** The state carries the sent IDs in a Bloom filter of 32 KiB.

**Fix.** The filter grows by segments of 128 KiB to 128 MiB. Those up to 2 MiB have 12 hashes, and each later one has one more, so that the rates add up to under 0.2%. The first segment keeps the old layout, so old states open unchanged.

**Cost.** No ID may be forgotten, and such a store rewrites the whole state before each request: by calculation 416 KiB after 100,000 transfers. A first fix therefore ended the growth at 4 MiB and 1.9 million IDs, and the filter filled again. No filter of that size can keep the rate, so the state now has 8 MiB beyond that count, and doubles with it. A `BitSet` ends at 256 MiB, or about 88 million IDs. Release 0.4.0 cannot read a state of over 4 MiB.
A store avoids the filter by overriding `getSentIds`. A filter that 0.3.0 has filled keeps its false positives.

**Tests.** `StateStoreTest.customStoreRefusesNewIdsAfterManyTransfers` and `SentIdFilterTest`.
