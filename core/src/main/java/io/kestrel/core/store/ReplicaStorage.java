package io.kestrel.core.store;

import io.kestrel.ledger.EntrySink;

/** Everything in a replica's data directory. */
public record ReplicaStorage(
    WriteAheadLog log,
    EntryStore entries,
    IdStore idIndex,
    BalanceIndex balanceIndex,
    SnapshotStore snapshots,
    ConfigurationProofStore proofs,
    EpochKeyStore epochKeys,
    EvidenceStore evidence,
    ArchiveStore.Factory archives) {

  /** Returns whether further appends to any store may wait for the disk. */
  public boolean hasWriteBacklog() {
    return log.hasWriteBacklog() || entries.hasWriteBacklog() || idIndex.hasWriteBacklog();
  }

  /**
   * Returns the sink for executed entries. An entry's IDs are indexed as soon as it is appended.
   */
  public EntrySink createEntrySink() {
    return new EntrySink() {
      @Override
      public void append(byte[] buffer, int offset, int length) {
        entries.append(buffer, offset, length);
        idIndex.append(buffer, offset, length);
      }

      @Override
      public void appendAll(byte[] buffer, int[] offsets, int count) {
        entries.appendAll(buffer, offsets, count);
        idIndex.appendAll(buffer, offsets, count);
      }
    };
  }
}
