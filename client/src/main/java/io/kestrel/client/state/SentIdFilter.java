package io.kestrel.client.state;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.BitSet;

/**
 * A Bloom filter of sent IDs and their latest expiry, which a {@link ClientState} carries if its
 * store has no durable {@link SentIds}. A false positive makes a refusal wait for a proof of
 * absence. Immutable.
 */
public final class SentIdFilter implements Encodable {
  static final SentIdFilter EMPTY = new SentIdFilter(new BitSet(), 0);

  private static final int INDEX_BIT_COUNT = 18;
  private static final int BIT_COUNT = 1 << INDEX_BIT_COUNT;
  private static final int HASH_COUNT = 3;

  private final BitSet bits;
  private final long latestExpiryMillis;

  private SentIdFilter(BitSet bits, long latestExpiryMillis) {
    this.bits = bits;
    this.latestExpiryMillis = latestExpiryMillis;
  }

  public static SentIdFilter decode(ByteReader reader) {
    return new SentIdFilter(
        BitSet.valueOf(reader.readBytes(BIT_COUNT / Byte.SIZE)),
        reader.readNonNegativeLong("latestExpiryMillis"));
  }

  static SentIdFilter create(long[] keys, long expiryMillis) {
    BitSet bits = new BitSet(BIT_COUNT);
    for (long key : keys) {
      for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
        bits.set(computeBitIndex(key, hashIndex));
      }
    }
    return new SentIdFilter(bits, expiryMillis);
  }

  SentIdFilter merge(SentIdFilter other) {
    BitSet union = new BitSet();
    union.or(bits);
    union.or(other.bits);
    return new SentIdFilter(union, Math.max(latestExpiryMillis, other.latestExpiryMillis));
  }

  /** Returns an upper bound on the expiry of the key's requests, or 0 if it had none. */
  long findExpiryMillis(long key) {
    for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
      if (!bits.get(computeBitIndex(key, hashIndex))) {
        return 0;
      }
    }
    return latestExpiryMillis;
  }

  private static int computeBitIndex(long key, int hashIndex) {
    return (int) (key >>> (hashIndex * INDEX_BIT_COUNT)) & (BIT_COUNT - 1);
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
