# A read with a valid key failed after another key was revoked

An independent, model-run test of the clients found it. The first read after the documented key rotation failed with `UNAUTHENTICATED`.

**Cause.** The freshness check borrowed the key that each stream had accepted last, and took the failure of that key for the reader's.

**Fix.** `ReplicaLink` reports that failure as transient for any call with a borrowed key. The retry authenticates the reader.

**Cost.** None.

**Test.** `FreshnessTest.readsWithARotatedKeyAfterTheOldOneIsRevoked`.
