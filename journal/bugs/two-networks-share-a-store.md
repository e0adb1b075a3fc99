# Two networks could share one store

**Found by** an independent, model-run test of the public interfaces.

**Symptom.** A test and a production network each had a region of one name, and archived to one directory. `recover extract` then could not tell their objects apart. A recovered network was admitted to its former store in the same way.

**Cause.** `owner` held only the region's name.

**Fix.** `archive init` writes the name and the network ID, and both it and the voters compare them.

A store that 0.4.0 assigned names no network, and its `owner` is write-once. The first network that initializes or uses it now creates a second object, `network`. `archive init` refuses an unclaimed store that has segments. One liar could create that object too, so voters ignore it once their ledger has a record in the store.

**What remains.** A second network that skips `archive init` can still use a store whose first network has no replica of this release yet.

**Cost.** A replica of 0.4.0 refuses a store that this release has assigned, so upgrade a region before it gets a new store.

**Test.** `ArchiveStoreCheckTest.storeIsUsedOnlyByTheNetworkThatItNames` and `anotherNetworksClaimOnAStoreWithoutANetworkIdCountsOnlyBeforeTheFirstRecord`, `ArchiveHealthTest`, `LegacyStoreOwnerTest`.
