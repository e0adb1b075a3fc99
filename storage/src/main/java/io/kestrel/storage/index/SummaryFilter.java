package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One Bloom filter in memory over many consecutive runs that this process has written. A new key
 * then costs one cache miss for all of them (journal/id-runs.md). One thread at a time adds keys,
 * and any thread may test them.
 *
 * <p>It omits the banks for which this process expects no look-up, such as those of other regions,
 * and passes all of their keys.
 */
final class SummaryFilter {
  /** A filter spans 2^RANGE_COUNT_LEVEL of the smallest runs. */
  static final int RANGE_COUNT_LEVEL = 6;

  /** Banks whose IDs are congruent modulo this count are included or omitted together. */
  static final int BANK_SLOT_COUNT = 1 << 16;

  /** Keys are hashed before their words are accessed, so that the cache misses overlap. */
  private static final int GROUP_SIZE = 128;

  final PositionRange span;

  /** The {@link IndexCatalog#getGeneration} of the ledger whose keys it has. */
  final long generation;

  private final long hashSeed;
  private final boolean[] isBankOmitted = new boolean[BANK_SLOT_COUNT];

  /** Outside the heap, where each young collection would copy it until its promotion. */
  private final LongBuffer words;

  /** Replaced after its keys are added, which publishes them. */
  private volatile RangeSet coveredPositions = new RangeSet();

  /** Takes the memory of {@code unused}, which nothing reads any more, if that is not null. */
  SummaryFilter(
      PositionRange span, long generation, long hashSeed, @Nullable SummaryFilter unused) {
    this.span = span;
    this.generation = generation;
    this.hashSeed = hashSeed;
    words =
        unused == null
            ? ByteBuffer.allocateDirect(computeSizeBytes(span))
                .order(ByteOrder.nativeOrder())
                .asLongBuffer()
            : unused.words;
    for (int word = 0; unused != null && word < words.capacity(); word++) {
      words.put(word, 0);
    }
  }

  /** With a byte per position and 4 bits set per key, a full filter passes 3% of new keys. */
  static int computeSizeBytes(PositionRange span) {
    return (int) (span.end() - span.start());
  }

  /** Returns the slot of the bank of the row at {@code offset}. */
  static int getBankSlot(long[] rows, int offset) {
    return (int) (rows[offset] >>> Integer.SIZE) & (BANK_SLOT_COUNT - 1);
  }

  /** Adds all keys of {@code range}, which are the first {@code rowCount} of {@code rows}. */
  void addRange(PositionRange range, long[] rows, int rowCount, boolean[] isBankQueried) {
    long[] keyHashes = new long[GROUP_SIZE];
    int hashCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int bankSlot = getBankSlot(rows, row * IdRows.WORD_COUNT);
      if (isBankQueried[bankSlot]) {
        keyHashes[hashCount++] = IdRows.computeKeyHash(hashSeed, rows, row * IdRows.WORD_COUNT);
      } else {
        isBankOmitted[bankSlot] = true;
      }
      if (hashCount == GROUP_SIZE || row == rowCount - 1) {
        setBits(keyHashes, hashCount);
        hashCount = 0;
      }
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
    long[] missingBits = new long[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      long keyHash = IdRows.computeKeyHash(hashSeed, keys, index * IdRows.WORD_COUNT);
      indexes[index] = selectWord(keyHash);
      missingBits[index] = selectBits(keyHash);
    }
    for (int index = 0; index < indexes.length; index++) {
      missingBits[index] &= ~words.get(indexes[index]);
    }
    int candidateCount = 0;
    for (int index = 0; index < indexes.length; index++) {
      if (missingBits[index] == 0 || isBankOmitted[getBankSlot(keys, index * IdRows.WORD_COUNT)]) {
        indexes[candidateCount++] = index;
      }
    }
    return Arrays.copyOf(indexes, candidateCount);
  }

  private void setBits(long[] keyHashes, int count) {
    for (int index = 0; index < count; index++) {
      int word = selectWord(keyHashes[index]);
      words.put(word, words.get(word) | selectBits(keyHashes[index]));
    }
  }

  private int selectWord(long keyHash) {
    return (int) (keyHash >>> Integer.SIZE) & (words.capacity() - 1);
  }

  private static long selectBits(long keyHash) {
    return 1L << keyHash | 1L << (keyHash >>> 6) | 1L << (keyHash >>> 12) | 1L << (keyHash >>> 18);
  }
}
