# No new client could pay while the archive was down

**Found by** an independent, model-run test of the archive.

**Symptom.** Once the entry that added or retired a region was archived, an outage of the archive made each client without a state file wait for its whole timeout.

**Cause.** A client sends nothing until it has verified every change of the topology. Replicas dropped those entries like any other.

**Fix.** `TopologyEntries` stores each such entry in `configurations/topology`, with its proof up to the end of its segment, before the segment's file is deleted.
A joiner, or a replica of an earlier release, fetches it from the archive or from a peer with the existing `GetEntries`. Each start verifies the stored entries against the segment roots.

A statement of the topology that voters sign from their state was rejected: it needs a new call, and receipt files need the entry.

**Cost.** About 2 KB of disk and memory for each change of regions.

**Test.** `ArchivedTopologyTest`.
