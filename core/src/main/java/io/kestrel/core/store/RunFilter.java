package io.kestrel.core.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * The Bloom filter of one partition of an ID run. A key sets one bit in each word of one 64-byte
 * line, so a test costs one cache miss. Filters are read through the page cache long after their
 * hash was verified, so the upper half of a line's last word is a checksum, which each test
 * verifies.
 */
public final class RunFilter {
  public static final int LINE_BYTES = 64;
  public static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  public static final int LINE_WORD_COUNT = LINE_BYTES / Long.BYTES;

  private static final int KEYS_PER_LINE = 25;
  private static final int LAST_WORD = LINE_WORD_COUNT - 1;
  private static final int BIT_INDEX_WIDTH = 6;
  private static final long CHECKSUM_MASK = -1L << Integer.SIZE;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private RunFilter() {}

  public static int computeSizeBytes(int rowCount) {
    return Math.ceilDiv(rowCount, KEYS_PER_LINE) * LINE_BYTES;
  }

  /**
   * Returns a filter of {@code sizeBytes} with the first {@code rowCount} of {@code rows}.
   *
   * @param filterOffset the filter's offset among those of its run
   */
  public static byte[] buildFilter(
      long salt, long filterOffset, int sizeBytes, long[] rows, int rowCount) {
    long[] words = new long[sizeBytes / Long.BYTES];
    for (int row = 0; row < rowCount; row++) {
      long keyHash = IdRows.computeKeyHash(salt, rows, row * IdRows.WORD_COUNT);
      int line = selectLineOffset(keyHash, sizeBytes) / Long.BYTES;
      for (int word = 0; word < LAST_WORD; word++) {
        words[line + word] |= 1L << (keyHash >>> (word * BIT_INDEX_WIDTH));
      }
      words[line + LAST_WORD] |= selectLastBit(keyHash);
    }
    for (int line = 0; line < words.length; line += LINE_WORD_COUNT) {
      words[line + LAST_WORD] |=
          computeChecksum(salt + filterOffset + (long) line * Long.BYTES, words, line);
    }
    byte[] filter = new byte[sizeBytes];
    MemorySegment.copy(words, 0, MemorySegment.ofArray(filter), WORD, 0, words.length);
    return filter;
  }

  /** Returns the byte offset of a key's line, from the 16 bits of its hash that select no bit. */
  public static int selectLineOffset(long keyHash, int sizeBytes) {
    return (int) (((keyHash >>> 48) * sizeBytes) >>> 16) & -LINE_BYTES;
  }

  /** {@code seed} is the run's salt plus the line's offset among the run's filters. */
  public static boolean isLineIntact(long seed, long[] words, int line) {
    return (words[line + LAST_WORD] & CHECKSUM_MASK) == computeChecksum(seed, words, line);
  }

  public static boolean mayContainKey(long keyHash, long[] words, int line) {
    long missingBits = selectLastBit(keyHash) & ~words[line + LAST_WORD];
    for (int word = 0; word < LAST_WORD; word++) {
      missingBits |= (1L << (keyHash >>> (word * BIT_INDEX_WIDTH))) & ~words[line + word];
    }
    return missingBits == 0;
  }

  private static long selectLastBit(long keyHash) {
    return 1L << ((keyHash >>> (LAST_WORD * BIT_INDEX_WIDTH)) & (Integer.SIZE - 1));
  }

  private static long computeChecksum(long seed, long[] words, int line) {
    long sum = ~seed * MULTIPLIER + (words[line + LAST_WORD] & ~CHECKSUM_MASK);
    for (int word = 0; word < LAST_WORD; word++) {
      sum = Long.rotateLeft(sum * MULTIPLIER, 29) ^ words[line + word];
    }
    return (sum * MULTIPLIER) & CHECKSUM_MASK;
  }
}
