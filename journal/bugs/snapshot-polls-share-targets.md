# After a stall, all replicas dialed the same voters

**Symptom.** One machine of `thousand-replicas.toml` ran alone, and each of its replicas dialed 4,451 times in 10 s. Reading the sources of those dials showed this bug, which no run of that size had met.
In `many-regions.toml`, the connections that the set-up had opened still cost about 6% of a replica's CPU time in keepalives.

**Cause.** A replica that executes nothing for 2 s searches for a snapshot. When the whole network stalls, as it does at its start, all replicas search at once:

- Each began its rotation at the same cluster, and at its first two voters. One of them is usually the leader.
- When execution resumed, each expected a download, and dialed a quorum of the first two regions on bulk connections. With 1,000 replicas that is about 1,000 TLS handshakes for each voter of the coordinator.

**Fix.** The rotation starts at an index that depends on the replica's cluster and its position in it. A download's sources are the clusters after the own one.
A replica expects a download only if a peer claims to be seconds ahead, or to have pruned its log.

**Tests.** `RegionReturnTest.searchesAfterAStallOfTheNetworkPollEveryVoterAboutEquallyOften` and `endOfAStallOfTheNetworkOpensNoConnectionForASnapshot`.

**The first fix could stop a replica.** Its question to the exchange reached the follower of a retired region whose chain had just been pruned, and that look-up failed. Seed 5867 of `settlement` found it.
The exchange now iterates over the chains, never over its followers. `RetiredPeerTest.exchangeIgnoresAChainAsSoonAsItIsPruned` covers that window.
