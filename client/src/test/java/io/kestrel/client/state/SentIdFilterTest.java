package io.kestrel.client.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SentIdFilterTest {
  @Test
  void keepsAMillionKeysWithFewFalsePositives() {
    Random random = new Random(1);
    long[] keys = random.longs(1_000_000).toArray();
    SentIdFilter filter = SentIdFilter.EMPTY;
    for (int offset = 0; offset < keys.length; offset += 10_000) {
      filter = filter.withKeys(Arrays.copyOfRange(keys, offset, offset + 10_000), 7);
    }

    SentIdFilter decoded = ByteReader.decode(filter.toBytes(), SentIdFilter::decode);

    assertThat(Arrays.stream(keys).filter(key -> decoded.findExpiryMillis(key) != 7).count())
        .isZero();
    assertThat(random.longs(100_000).filter(key -> decoded.findExpiryMillis(key) > 0).count())
        .isLessThan(200);
  }

  @Test
  void keepsFourMillionKeysWithFewFalsePositives() {
    Random random = new Random(1);

    SentIdFilter filter = SentIdFilter.EMPTY.withKeys(random.longs(4_000_000).toArray(), 7);

    assertThat(random.longs(100_000).filter(key -> filter.findExpiryMillis(key) > 0).count())
        .isLessThan(200);
  }

  @Test
  void findsAKeyInTheFixedSizeEncoding() {
    byte[] encoding = new ByteWriter().writeBytes(new byte[] {0b1110}).writeLong(7).toByteArray();

    SentIdFilter filter = ByteReader.decode(encoding, SentIdFilter::decode);

    assertThat(filter.findExpiryMillis(1 | (2L << 18) | (3L << 36))).isEqualTo(7);
    assertThat(filter.findExpiryMillis(4)).isZero();
  }
}
