package io.kestrel.paymentfiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowDetailsTest {
  /** A difference would change the details hashes of recorded payments. */
  @Test
  void normalizesAsciiLikeAnyText() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 50_000; count++) {
      int[] characters = random.ints(random.nextInt(10), ' ', count % 2 == 0 ? 'C' : 127).toArray();
      String value = new String(characters, 0, characters.length);
      assertThat(RowDetails.normalizeAscii(value)).isEqualTo(RowDetails.normalizeText(value));
    }
  }
}
