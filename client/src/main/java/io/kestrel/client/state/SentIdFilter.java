package io.kestrel.client.state;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A Bloom filter of sent IDs and of the homes that got them, and their latest expiry, which a
 * {@link ClientState} carries if its store has no durable {@link SentIds}. A false positive makes a
 * refusal wait for a proof of absence. Immutable.
 *
 * <p>It is a scalable filter: consecutive segments of one bit set, of increasing size. A key is in
 * one segment, so the union of two filters is that of their bits.
 */
public final class SentIdFilter implements Encodable {
  /** Takes keys until {@code maxSetCount} of its bits are set. */
  private record Segment(int offset, int bitCount, int hashCount, int maxSetCount) {
    int getEndIndex() {
      return offset + bitCount;
    }

    /** The first segment has the layout of release 0.3.0. The others use double hashing. */
    int computeBitIndex(long key, int hashIndex) {
      long hash =
          offset == 0
              ? key >>> (hashIndex * FIRST_INDEX_BIT_COUNT)
              : key + hashIndex * ((key >>> Integer.SIZE) | 1);
      return offset + ((int) hash & (bitCount - 1));
    }

    boolean containsKey(BitSet bits, long key) {
      for (int hashIndex = 0; hashIndex < hashCount; hashIndex++) {
        if (!bits.get(computeBitIndex(key, hashIndex))) {
          return false;
        }
      }
      return true;
    }
  }

  static final SentIdFilter EMPTY = new SentIdFilter(new BitSet(), 0);

  private static final int FIRST_INDEX_BIT_COUNT = 18;

  private static final int MIN_HASH_COUNT = 12;

  /** The largest segment with {@link #MIN_HASH_COUNT}. Each later one has one more hash. */
  private static final int UNIFORM_SIZE_EXPONENT = 24;

  /** A full segment has at most about 1 false positive in 4,000, and all together 1 in 570. */
  private static final List<Segment> SEGMENTS = createSegments();

  /** The most that a {@link BitSet} can index: 256 MiB, for about 88 million keys. */
  private static final int MAX_BIT_COUNT = SEGMENTS.get(SEGMENTS.size() - 1).getEndIndex();

  private final BitSet bits;
  private final long latestExpiryMillis;

  private SentIdFilter(BitSet bits, long latestExpiryMillis) {
    this.bits = bits;
    this.latestExpiryMillis = latestExpiryMillis;
  }

  public static SentIdFilter decode(ByteReader reader) {
    return new SentIdFilter(
        BitSet.valueOf(reader.readBytes(MAX_BIT_COUNT / Byte.SIZE)),
        reader.readNonNegativeLong("latestExpiryMillis"));
  }

  private static List<Segment> createSegments() {
    int firstBitCount = 1 << FIRST_INDEX_BIT_COUNT;
    List<Segment> segments =
        new ArrayList<>(List.of(new Segment(0, firstBitCount, 3, firstBitCount / 16)));
    for (int exponent = 20; exponent <= 30; exponent++) {
      int offset = segments.get(segments.size() - 1).getEndIndex();
      int hashCount = MIN_HASH_COUNT + Math.max(0, exponent - UNIFORM_SIZE_EXPONENT);
      segments.add(new Segment(offset, 1 << exponent, hashCount, 1 << (exponent - 1)));
    }
    return List.copyOf(segments);
  }

  SentIdFilter withKeys(long[] keys, long expiryMillis) {
    BitSet union = new BitSet();
    union.or(bits);
    int keyIndex = 0;
    for (Segment segment : SEGMENTS) {
      if (keyIndex == keys.length) {
        break;
      }
      int setCount = union.get(segment.offset, segment.getEndIndex()).cardinality();
      boolean isLast = segment.getEndIndex() == MAX_BIT_COUNT;
      for (; keyIndex < keys.length && (isLast || setCount < segment.maxSetCount); keyIndex++) {
        for (int hashIndex = 0; hashIndex < segment.hashCount; hashIndex++) {
          int bitIndex = segment.computeBitIndex(keys[keyIndex], hashIndex);
          setCount += union.get(bitIndex) ? 0 : 1;
          union.set(bitIndex);
        }
      }
    }
    return new SentIdFilter(union, Math.max(latestExpiryMillis, expiryMillis));
  }

  SentIdFilter merge(SentIdFilter other) {
    BitSet union = new BitSet();
    union.or(bits);
    union.or(other.bits);
    return new SentIdFilter(union, Math.max(latestExpiryMillis, other.latestExpiryMillis));
  }

  /** Returns an upper bound on the expiry of the key's requests, or 0 if it had none. */
  long findExpiryMillis(long key) {
    for (Segment segment : SEGMENTS) {
      if (segment.offset >= bits.length()) {
        break;
      }
      if (segment.containsKey(bits, key)) {
        return latestExpiryMillis;
      }
    }
    return 0;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeBytes(bits.toByteArray()).writeLong(latestExpiryMillis);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SentIdFilter filter
        && latestExpiryMillis == filter.latestExpiryMillis
        && bits.equals(filter.bits);
  }

  @Override
  public int hashCode() {
    return bits.hashCode();
  }
}
