package io.kestrel.storage.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A Bloom filter outside the heap. All bits of a key are in one 64-bit word, so a test costs one
 * cache miss. Additions must not overlap; a test may overlap them, because bits are only ever set.
 * It takes the {@link IdHash} values of many keys at once, so that their misses overlap.
 */
final class IdFilter {
  private static final int BITS_SET_PER_KEY = 5;
  private static final int BIT_INDEX_WIDTH = 6;

  private final int wordCount;
  private final MemorySegment words;

  /** Creates an empty filter; {@code wordCount} is a power of two. */
  IdFilter(int wordCount) {
    this.wordCount = wordCount;
    this.words = Arena.ofAuto().allocate(JAVA_LONG, wordCount);
  }

  int getWordCount() {
    return wordCount;
  }

  void addAll(long[] keyHashes) {
    for (long keyHash : keyHashes) {
      long index = getWordIndex(keyHash);
      words.setAtIndex(JAVA_LONG, index, words.getAtIndex(JAVA_LONG, index) | getBitMask(keyHash));
    }
  }

  /** Returns for each key whether it is certainly absent. */
  boolean[] findAbsent(long[] keyHashes) {
    boolean[] isAbsent = new boolean[keyHashes.length];
    for (int index = 0; index < keyHashes.length; index++) {
      long word = words.getAtIndex(JAVA_LONG, getWordIndex(keyHashes[index]));
      isAbsent[index] = (getBitMask(keyHashes[index]) & ~word) != 0;
    }
    return isAbsent;
  }

  private long getWordIndex(long keyHash) {
    return (keyHash >>> Integer.SIZE) & (wordCount - 1);
  }

  private static long getBitMask(long keyHash) {
    long mask = 0;
    for (int bit = 0; bit < BITS_SET_PER_KEY; bit++) {
      mask |= 1L << ((keyHash >>> (bit * BIT_INDEX_WIDTH)) & (Long.SIZE - 1));
    }
    return mask;
  }
}
