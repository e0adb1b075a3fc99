# `backup verify` accepted a forged configuration proof

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A backup with changed signing keys in one proof was called valid. The restored replica believed those keys and never voted.

**Cause.** Only the checksums of proofs were checked, and a replica trusts the proofs on its own disk.

**Fix.** `BackupProofs` verifies each cluster's chain from its first configuration, and compares its end with the replayed ledger. All three commands use it, and a copy
has only the verified proofs up to its snapshot. `verify` also compares the configurations in the snapshot's chain positions with the ledger's.

**Cost.** One certificate check per epoch in `create` and `verify`, and two in `restore`.

**Tests.** `BackupCommandTest.rejectsAProofWithoutItsCertificate` and `rejectsASnapshotWhoseChainHasOtherVotersThanItsLedger`. That class's backup used to get its only
proof from beyond its snapshot, so its set-up waits for a snapshot of the new epoch.
