# A gateway served retained feed entries after its key was revoked

**Found by** an independent, model-run test of the gateway and the verifiers.

**How it showed.** Balances were answered with 403, but `/v1/feed?from=0` with 200.

**Cause.** `SharedFeed` asked the replicas only at the end of its retained entries.

**Fix.** Before it serves entries, it makes one read with its key, at most once a second. A denial drops the entries. Any other failure does not, so an outage withholds nothing.

**Cost.** One checkpoint read a second while the feed is read. In an outage, a page can wait a second for it.

**Test.** `GatewayTest.servesNoRetainedFeedEntryOnceItsKeyIsRevoked`.
