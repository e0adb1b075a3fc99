package io.kestrel.core.api.read;

import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.directory.DirectoryEntry;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The revisions of the directory that were read most recently, so that a download can end although
 * the directory changes. Runs on the replica thread.
 */
final class DirectorySnapshots {
  /** Each has at most 256 KiB of references to shared entries. */
  private static final int MAX_SNAPSHOT_COUNT = 16;

  /** The directory of a ledger with {@code ledgerSize} entries. */
  record Snapshot(long revision, long ledgerSize, List<DirectoryEntry> entries) {
    Collection<DirectoryEntry> listEntries(int firstBankId) {
      int low = 0;
      int high = entries.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (entries.get(middle).bankId() < firstBankId) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return entries.subList(low, entries.size());
    }
  }

  /** Least recently used first. */
  private final SequencedMap<Long, Snapshot> snapshotsByRevision = new LinkedHashMap<>();

  /** Returns {@code preferredRevision} if it was current at {@code minSize} or later. */
  Snapshot selectSnapshot(Ledger ledger, long ledgerSize, long preferredRevision, long minSize) {
    Snapshot preferred = preferredRevision == 0 ? null : snapshotsByRevision.get(preferredRevision);
    Snapshot snapshot =
        preferred != null && preferred.ledgerSize() >= minSize
            ? preferred
            : captureSnapshot(ledger, ledgerSize);
    snapshotsByRevision.putLast(snapshot.revision(), snapshot);
    if (snapshotsByRevision.size() > MAX_SNAPSHOT_COUNT) {
      snapshotsByRevision.pollFirstEntry();
    }
    return snapshot;
  }

  void clear() {
    snapshotsByRevision.clear();
  }

  private Snapshot captureSnapshot(Ledger ledger, long ledgerSize) {
    long revision = ledger.getDirectoryRevision();
    Snapshot known = snapshotsByRevision.get(revision);
    return new Snapshot(
        revision,
        ledgerSize,
        known != null ? known.entries() : List.copyOf(ledger.listDirectoryEntries(0)));
  }
}
