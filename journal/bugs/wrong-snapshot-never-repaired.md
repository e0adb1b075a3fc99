# A wrong snapshot with a right checksum stopped a replica, or was never repaired

**Found by** an independent, model-run test of disk faults, which changed single bits of a snapshot and corrected its checksum, as a fault of memory would.

**Symptom.** 5 of 103 changes stopped the replica at every start, although an older snapshot was intact. 4 gave it a wrong voter in its chain's configuration. It then stayed disputed and kept voting, and `kestrel status` showed nothing.

**Cause.** A start fell back only after a wrong checksum. The comparison with the peers takes the chains' configurations for certified, but a start takes them from the snapshot, so one of the signers that a repair needs was unknown.

**Fix.** `StoredSnapshots` is the one reader of a replica's own snapshots at a start. A snapshot is damaged if it does not decode, has another sequence or two ledger sizes, or has a configuration without the hash in its chain's header.
The replica uses an older one, or fetches one. An unknown version is still an error if no snapshot is intact. `kestrel status` and the dashboard name a disputed state.

**Cost.** One hash per region at a start.

**Tests.** `WrongSnapshotTest`, `ReplicaWarningTest`.
