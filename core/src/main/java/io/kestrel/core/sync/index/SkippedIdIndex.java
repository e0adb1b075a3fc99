package io.kestrel.core.sync.index;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The stored index, and the IDs of the own chain's batches that a jump skipped. Those are recorded,
 * but have {@link #UNKNOWN_POSITION} until their entries are backfilled and indexed. Only the
 * replica thread changes them; docs/protocol.md has the argument.
 */
final class SkippedIdIndex implements TransferIdIndex {
  /** Above what a cluster certifies before it refuses writes; about 40 MB. */
  static final int MAX_SKIPPED_ID_COUNT = 500_000;

  private final TransferIdIndex storedIndex;

  /** Replaced, and never modified. */
  private volatile Set<TransferKey> skippedKeys = Set.of();

  SkippedIdIndex(TransferIdIndex storedIndex) {
    this.storedIndex = storedIndex;
  }

  /** Adds {@code keys} and returns true, unless they exceed {@link #MAX_SKIPPED_ID_COUNT}. */
  boolean tryAddSkipped(Collection<TransferKey> keys) {
    if (skippedKeys.size() + keys.size() > MAX_SKIPPED_ID_COUNT) {
      return false;
    }
    Set<TransferKey> union = new HashSet<>(skippedKeys);
    union.addAll(keys);
    skippedKeys = union;
    return true;
  }

  Set<TransferKey> getSkippedKeys() {
    return skippedKeys;
  }

  void clearSkipped() {
    skippedKeys = Set.of();
  }

  @Override
  public long[] findPositions(List<TransferKey> keys) {
    // Read first: the set is cleared once the stored index has its IDs, maybe during this look-up.
    Set<TransferKey> skipped = skippedKeys;
    long[] positions = storedIndex.findPositions(keys);
    for (int index = 0; !skipped.isEmpty() && index < positions.length; index++) {
      if (positions[index] == ABSENT && skipped.contains(keys.get(index))) {
        positions[index] = UNKNOWN_POSITION;
      }
    }
    return positions;
  }

  @Override
  public void insertConsecutive(List<TransferKey> keys, long firstPosition) {
    storedIndex.insertConsecutive(keys, firstPosition);
  }

  @Override
  public void insertAll(List<TransferKey> keys, long[] positions) {
    storedIndex.insertAll(keys, positions);
  }

  @Override
  public void flush(byte[] coverage, Runnable onDurable) {
    storedIndex.flush(coverage, onDurable);
  }

  @Override
  public byte[] readCoverage() {
    return storedIndex.readCoverage();
  }

  @Override
  public void replaceCoverage(byte[] coverage) {
    storedIndex.replaceCoverage(coverage);
  }
}
