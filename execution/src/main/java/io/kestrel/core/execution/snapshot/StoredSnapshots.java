package io.kestrel.core.execution.snapshot;

import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.store.SnapshotStore;
import io.kestrel.core.sync.message.SnapshotManifest;
import org.jspecify.annotations.Nullable;

/**
 * Reads a replica's own snapshots. A fault of memory can precede the checksum, so a file whose
 * checksum holds may still be damaged.
 */
final class StoredSnapshots {
  record IntactSnapshot(Snapshot snapshot, SnapshotManifest manifest) {}

  private StoredSnapshots() {}

  /** Returns null if the snapshot is absent, does not decode or contradicts itself. Blocks. */
  static @Nullable IntactSnapshot readSnapshot(SnapshotStore store, long sequence) {
    byte[] bytes = store.read(sequence);
    if (bytes == null) {
      return null;
    }
    Snapshot snapshot;
    try {
      snapshot = Snapshot.fromBytes(bytes);
    } catch (RuntimeException _) {
      // The decoders trust a checksummed input, so a wrong index is no DecodeException.
      return null;
    }
    long ledgerSize = snapshot.frontier().getSize();
    return snapshot.sequence() == sequence
            && snapshot.ledgerState().getSize() == ledgerSize
            && snapshot.point().chains().stream().allMatch(StoredSnapshots::isConsistent)
        ? new IntactSnapshot(
            snapshot, SnapshotManifest.compute(sequence, ledgerSize, bytes, bytes.length))
        : null;
  }

  /**
   * Throws if a snapshot has an unknown version. If none is intact, a newer release may have
   * written them, and a start without them would hide that. Blocks.
   */
  static void requireKnownFormats(SnapshotStore store) {
    for (long sequence : store.listSequences()) {
      byte[] bytes = store.read(sequence);
      if (bytes != null) {
        Snapshot.requireKnownFormat(bytes);
      }
    }
  }

  /** The comparison with the peers needs the right voters, so it cannot repair a wrong one. */
  private static boolean isConsistent(ExecutionPoint.ChainPoint chain) {
    return chain
        .nextConfiguration()
        .computeHash()
        .equals(chain.header().getChildConfigurationHash());
  }
}
