# A replica without a responsive peer never asked a retired region

**Found by** a model-run review of [the backfill from retired regions](retired-region-holds-last-copy.md), and reproduced in the simulator.

**Symptom.** One replica of the only remaining region ran, and so did the retired region. The replica's gap stayed until a peer returned.

**Cause.** Retired regions were asked after 8 failed requests to others. With nobody to ask, no request failed.

**Fix.** The backfills of entries and of proofs also ask a retired region when there is no other source.

**Cost.** In a network of one region, a start can send one request to a retired voter that is gone, which delays that range by 2 s.

**Test.** `HandoverTest.replicaWithoutAResponsivePeerFetchesFromARetiredRegion`.
