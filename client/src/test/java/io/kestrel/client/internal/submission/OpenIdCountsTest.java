package io.kestrel.client.internal.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenIdCountsTest {
  @ParameterizedTest
  @ValueSource(ints = {8, 60, 2_000})
  void agreesWithAnArrayOfCounts(int keyCount) {
    OpenIdCounts counts = new OpenIdCounts();
    int[] expectedCounts = new int[keyCount];
    Random random = new Random(1);
    for (int step = 0; step < 100_000; step++) {
      int index = random.nextInt(keyCount);
      int bankId = index % 2;
      UUID id = new UUID(index / 2 % 2, index / 4);
      assertThat(counts.getCount(bankId, id)).isEqualTo(expectedCounts[index]);
      if (random.nextInt(5) < 2) {
        counts.incrementCount(bankId, id);
        expectedCounts[index]++;
      } else {
        counts.decrementCount(bankId, id);
        expectedCounts[index] = Math.max(0, expectedCounts[index] - 1);
      }
    }
  }
}
