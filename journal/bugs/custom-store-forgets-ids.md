# With a custom store, a restarted client refused an ID that it had settled

An independent, model-run test of the verifiers and client stores found it. It took only a clean restart and an outage.

**Cause.** A `ClientStateStore` with only `load` and `save` kept the sent IDs in memory.

**Fix.** The `ClientState` of such a store carries a Bloom filter of the sent IDs and their latest expiry, as version 3 of its encoding. It is saved before each request. A later process refuses a matching ID only with a proof of absence after that expiry. State files stay at version 2.
New abstract methods would have broken every existing store, and an exact list would make each save grow with the history.

**Cost.** One more save per group of requests, and 32 KiB in each. By calculation, 1% of new IDs match after a restart with 20,000 sent IDs, and a third with 100,000; in an outage they end as unknown. A store avoids both by returning a `StateFile`'s sent IDs.

**Test.** `StateStoreTest.customStoreKeepsSentIdsAcrossRestarts`.
