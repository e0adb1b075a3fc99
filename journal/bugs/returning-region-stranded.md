# A returning region could not join a region that was added during its outage

**Found by** an independent, model-run test of membership changes on real processes.

**Symptom.** While sydney was down, nairobi was added and lagos retired. Then frankfurt was lost and sydney returned. Two of three regions had all their voters, and nothing committed again.

**Cause.** A replica took snapshots only from the clusters of its own executed topology. Sydney had no way to verify that nairobi belonged to the network.

**Fix.** `AdditionCollector`, on each replica of an added cluster, has f + 1 voters of every older cluster sign the added cluster's first configuration. It stores the result in
`configurations/additions`, and fetches from its peers the proofs whose signers are gone. A stalled member's `AdditionFollower` asks connected replicas of unknown clusters for these proofs, and
`SnapshotLocator` then polls the proved clusters too. The same f + 1 keys could already certify a snapshot, so no trust is added.

**Rejected.**
- Refusing the retirement while a region is behind. Operators have to be able to replace a region during another's outage.
- Serving a receipt of the topology entry. Checkpoint signatures stay within a cluster, so it would need the same collection, and the entry's Merkle proof as well.
- New request types. Replicas of 0.2.0 report those as invalid messages. The two requests are sent as requests for the proofs of reserved epochs, which 0.2.0 answers as unavailable.

**Cost.** One proof per pair of an added and an older cluster. While one is missing, each replica of an added cluster repeats its requests every 10 s.
A region that was added under an earlier release gets its proofs during the upgrade, and only from regions that are still live.

**Test.** `UnknownRegionTest`.
