package io.kestrel.storage.entries;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the most recently used indexes of sealed files. A new copy takes the buffers of the one
 * that it evicts, which would otherwise be garbage in the old generation (journal/flat-memory.md).
 * So no index leaves the lock. Thread-safe.
 */
final class SealedIndexCache {
  private final SegmentLayout layout;
  private final int capacity;
  private final SequencedMap<SegmentFile, SegmentIndex> indexesByFile;

  /** The copies of removed files, for reuse. */
  private final Deque<SegmentIndex> unusedIndexes = new ArrayDeque<>();

  SealedIndexCache(SegmentLayout layout, int capacity) {
    this.layout = layout;
    this.capacity = capacity;
    indexesByFile = new LinkedHashMap<>(capacity, 0.75f, /* accessOrder= */ true);
  }

  /**
   * Returns null if the index is not cached. {@code query} must neither block nor keep the index.
   */
  synchronized <T> @Nullable T queryIndex(SegmentFile file, Function<SegmentIndex, T> query) {
    SegmentIndex index = indexesByFile.get(file);
    return index == null ? null : query.apply(index);
  }

  synchronized void putIndex(SegmentFile file, SegmentIndex index) {
    removeIndex(file);
    if (indexesByFile.size() == capacity) {
      removeIndex(indexesByFile.firstEntry().getKey());
    }
    SegmentIndex copy = unusedIndexes.isEmpty() ? new SegmentIndex(layout, 0) : unusedIndexes.pop();
    copy.copyFrom(index);
    indexesByFile.put(file, copy);
  }

  synchronized void removeIndex(SegmentFile file) {
    SegmentIndex removed = indexesByFile.remove(file);
    if (removed != null) {
      unusedIndexes.push(removed);
    }
  }
}
