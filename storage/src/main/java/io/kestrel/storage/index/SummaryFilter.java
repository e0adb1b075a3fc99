package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import java.util.Arrays;

/**
 * One Bloom filter in memory over many consecutive runs that this process has written. A new key
 * then costs one cache miss for all of them (journal/id-runs.md). One thread at a time adds keys,
 * and any thread may test them.
 */
final class SummaryFilter {
  /** A filter spans 2^RANGE_COUNT_LEVEL of the smallest runs. */
  static final int RANGE_COUNT_LEVEL = 6;

  /** With 4 bits set per key, a full filter passes 3% of new keys. */
  private static final int POSITIONS_PER_WORD = 8;

  final PositionRange span;

  /** The {@link IndexCatalog#getGeneration} of the ledger whose keys it has. */
  final long generation;

  private final long hashSeed;
  private final long[] words;

  /** Replaced after its keys are added, which publishes them. */
  private volatile RangeSet coveredPositions = new RangeSet();

  SummaryFilter(PositionRange span, long generation, long hashSeed) {
    this.span = span;
    this.generation = generation;
    this.hashSeed = hashSeed;
    words = new long[(int) ((span.end() - span.start()) / POSITIONS_PER_WORD)];
  }

  long getSizeBytes() {
    return (long) words.length * Long.BYTES;
  }

  /** Adds all keys of {@code range}, which are the first {@code rowCount} of {@code rows}. */
  void addRange(PositionRange range, long[] rows, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long keyHash = IdRows.computeKeyHash(hashSeed, rows, row * IdRows.WORD_COUNT);
      words[selectWord(keyHash)] |= selectBits(keyHash);
    }
    RangeSet covered = coveredPositions.copy();
    covered.add(range);
    coveredPositions = covered;
  }

  /** Returns the positions for which a later {@link #listCandidates} is complete. */
  RangeSet getCoveredPositions() {
    return coveredPositions;
  }

  /** Returns the indexes of those of the {@link IdRows} that the covered positions may have. */
  int[] listCandidates(long[] keys) {
    int[] indexes = new int[keys.length / IdRows.WORD_COUNT];
    int candidateCount = 0;
    for (int index = 0; index < indexes.length; index++) {
      long keyHash = IdRows.computeKeyHash(hashSeed, keys, index * IdRows.WORD_COUNT);
      if ((selectBits(keyHash) & ~words[selectWord(keyHash)]) == 0) {
        indexes[candidateCount++] = index;
      }
    }
    return Arrays.copyOf(indexes, candidateCount);
  }

  private int selectWord(long keyHash) {
    return (int) (keyHash >>> Integer.SIZE) & (words.length - 1);
  }

  private static long selectBits(long keyHash) {
    return 1L << keyHash | 1L << (keyHash >>> 6) | 1L << (keyHash >>> 12) | 1L << (keyHash >>> 18);
  }
}
