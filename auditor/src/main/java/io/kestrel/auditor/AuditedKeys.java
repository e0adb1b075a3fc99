package io.kestrel.auditor;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.index.OfflineIndexer;
import io.kestrel.storage.index.RunLayout;
import java.util.ArrayList;
import java.util.List;

/** The keys in the ID runs that earlier audits built. Thread-safe. */
final class AuditedKeys implements AutoCloseable {
  private final AuditDirectory directory;
  private final OfflineIndexer runs;

  /** Deletes the runs that an unfinished audit has added. */
  AuditedKeys(AuditDirectory directory, List<IdRun> storedRuns) {
    this.directory = directory;
    runs =
        new OfflineIndexer(directory.getFiles(), RunLayout.DEFAULT, /* mergeLimit= */ 0, _ -> {});
    runs.deleteOtherRuns(storedRuns);
    if (!runs.listRuns().equals(storedRuns)) {
      runs.close();
      throw directory.createDamageFailure("an ID run is missing");
    }
  }

  /** Returns the position that records {@code key}, or a negative number. */
  long findPosition(TransferKey key) {
    return findPositions(List.of(key))[0];
  }

  /** Reports each of the consecutive {@code entries} that records an audited key again. */
  void reportDuplicates(long firstPosition, List<byte[]> entries, KeyFindings findings) {
    List<TransferKey> keys = new ArrayList<>();
    long[] keyPositions = new long[EntryKeys.MAX_KEY_COUNT * entries.size()];
    for (int index = 0; runs.getSize() > 0 && index < entries.size(); index++) {
      for (TransferKey key : EntryKeys.listKeys(entries.get(index))) {
        keyPositions[keys.size()] = firstPosition + index;
        keys.add(key);
      }
    }
    long[] recordedPositions = findPositions(keys);
    for (int index = 0; index < recordedPositions.length; index++) {
      if (TransferIdIndex.hasPosition(recordedPositions[index])) {
        findings.addFinding(
            DuplicateFinder.createFinding(keyPositions[index], recordedPositions[index]));
      }
    }
  }

  @Override
  public void close() {
    runs.close();
  }

  private long[] findPositions(List<TransferKey> keys) {
    long[] positions = runs.findPositions(keys);
    if (TransferIdIndex.hasUnresolved(positions)) {
      throw directory.createDamageFailure("an ID run differs from its hash");
    }
    return positions;
  }
}
