package io.kestrel.core.store;

/** Everything in a replica's data directory. */
public record ReplicaStorage(
    WriteAheadLog log,
    EntryStore entries,
    TransferIdIndex idIndex,
    BalanceIndex balanceIndex,
    SnapshotStore snapshots,
    ConfigurationProofStore proofs,
    EpochKeyStore epochKeys,
    EvidenceStore evidence) {

  public ReplicaStorage withIdIndex(TransferIdIndex newIdIndex) {
    return new ReplicaStorage(
        log, entries, newIdIndex, balanceIndex, snapshots, proofs, epochKeys, evidence);
  }
}
