# A client that knew only retired regions never found their successor

**Found by** a model-run search for siblings of [a missed successor](successor-never-found.md).

**Symptom.** After an added region had replaced every region of the genesis, a new client was refused with `unreachable`, although a seed of that region answered.

**Cause.** The SDK took changes of topology only from a cluster that it trusted. The replicas held [proofs of additions](returning-region-stranded.md), which the client API did not serve.

**Fix.** `GetAdditionProofs` serves them. While no known cluster accepts writes, `SuccessorSearch` lets each seed that claims a later topology prove it, back to a cluster that the client trusts.
A proof may be of an epoch that the client has left behind, so its chain can start at the genesis.

The result counts only if it retires every known cluster. Accepting it whenever the known ones are down was rejected: the client would miss their receipt of the addition for good, and with it the export of receipts.

**Cost.** A new call, which replicas of 0.2.0 reject as malformed. In an outage, a seed that claims a later topology delays a new connection's first refusal to 3.8 s.

**Receipts.** Such a client at first exported no receipt, because a receipt file needed an older cluster's receipt of the addition. Version 2 of the file holds the proofs of additions instead, as *endorsements*.
The exporter first followed only signers with lower IDs, and so found none for a region that became active after all those were retired. It now follows signers that became active earlier, which excludes cycles too.
A client that trusts a region only by a pin exports such a file as well, once it has followed the topology.

**Replicas.** A replica with an empty disk asked for these proofs only if its ledger listed it, which the genesis does not. It now also asks while it trusts no configuration of its own cluster.

**Tests.** `HomeSearchTest` and `RetiredGenesisClientTest`.
