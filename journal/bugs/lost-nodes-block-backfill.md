# After a power loss, a backfill from a retired region never continued

**Found by** a model-run review of [the backfill from retired regions](retired-region-holds-last-copy.md), and reproduced in the simulator.

**Symptom.** The remaining region had fetched half of its gap. Its replicas kept those segments, and lost the tail of `entries/nodes`. They then rejected every response of the only holder.

**Cause.** A response was verified against the root at its range's end. That root came from the nodes of the previous response, which are appended after its entries, without a sync.

**Fix.** The response's own nodes and the stored entries above it form a proof under the replica's current root. Syncing the nodes first would not suffice: a node is pinned only while its segment is missing, and that segment may not be durable either.
The nodes of a jump are safe, because its snapshot restores them until a flush has synced them.

**Cost.** None.

**Tests.** `HandoverTest.backfillFromARetiredRegionContinuesWithoutTheNodesOfEarlierResponses`, which truncates the file, and `backfillRejectsFalseEntriesOfARetiredRegion`.
