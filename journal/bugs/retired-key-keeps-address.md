# A retired region's key kept its old address and region

**Found by** a model-run reading of the peer directory.

**Symptom.** A machine of a retired region that joined a live one with the same identity key counted as a peer of the retired region, at its old address, until that chain was pruned.

**Cause.** The directory adds the chains' voters after the ledger's members, and the later entry won.

**Fix.** A member of a listed region replaces a retired region's entry for its key.

**Cost.** None.

**Test.** `RetiredPeerTest.keyOfARetiredRegionJoinsAnotherRegion`.
