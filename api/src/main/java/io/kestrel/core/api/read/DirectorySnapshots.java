package io.kestrel.core.api.read;

import io.kestrel.core.stage.ApiView;
import io.kestrel.protocol.directory.DirectoryEntry;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The revisions of the directory that were read most recently, so that a download can end although
 * the directory changes. Runs on the API's thread.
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

  /**
   * Returns {@code preferredRevision} if it was current at {@code minSize} or later, else the
   * revision of {@code view}, or null if that is not held.
   */
  @Nullable Snapshot findSnapshot(ApiView view, long preferredRevision, long minSize) {
    Snapshot preferred = preferredRevision == 0 ? null : snapshotsByRevision.get(preferredRevision);
    if (preferred != null && preferred.ledgerSize() >= minSize) {
      return retainSnapshot(preferred);
    }
    Snapshot current = snapshotsByRevision.get(view.directoryRevision());
    return current == null ? null : addSnapshot(view, current.entries());
  }

  /** Records that {@code entries} are the directory of {@code view}. */
  Snapshot addSnapshot(ApiView view, List<DirectoryEntry> entries) {
    return retainSnapshot(new Snapshot(view.directoryRevision(), view.ledger().getSize(), entries));
  }

  private Snapshot retainSnapshot(Snapshot snapshot) {
    snapshotsByRevision.putLast(snapshot.revision(), snapshot);
    if (snapshotsByRevision.size() > MAX_SNAPSHOT_COUNT) {
      snapshotsByRevision.pollFirstEntry();
    }
    return snapshot;
  }

  void clear() {
    snapshotsByRevision.clear();
  }
}
