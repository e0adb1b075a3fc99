package io.kestrel.client.internal.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
  private static final int RATE_PER_SECOND = 10_000;

  private final RequestWindow window = new RequestWindow(0);
  private long nowNanos;

  @Test
  void allowsTwiceTheOpenRequestsAtASteadyLatencyAndDuringAStall() {
    runSeconds(6, 300, RATE_PER_SECOND);
    runSeconds(3, 0, 0);

    assertThat(window.hasCapacity(5_999)).isTrue();
    assertThat(window.hasCapacity(6_000)).isFalse();
  }

  @Test
  void shrinksToTheRateTimesTheTargetLatencyAndGrowsBack() {
    runSeconds(5, 300, RATE_PER_SECOND);

    runSeconds(1, 2_000, RATE_PER_SECOND);
    assertThat(window.hasCapacity(6_900)).isTrue();
    assertThat(window.hasCapacity(7_100)).isFalse();

    runSeconds(5, 300, 20 * RATE_PER_SECOND);
    assertThat(window.hasCapacity(100_000)).isTrue();
  }

  @Test
  void acceptsAHigherLatencyThatTheSmallestWindowDoesNotLower() {
    runSeconds(5, 100, 100);

    runSeconds(5, 800, 100);

    assertThat(window.hasCapacity(10 * RequestWindow.MIN_REQUEST_COUNT)).isTrue();
  }

  @Test
  void smallestWindowLimitsTheRequestsButAdmitsLargeOnes() {
    runSeconds(5, 300, 100);
    runSeconds(5, 2_000, 100);
    int weight = RequestWindow.computeWeight(200);

    assertThat(window.hasCapacity(255, 255 * weight)).isTrue();
    assertThat(window.hasCapacity(256, 256)).isFalse();
    assertThat(window.hasCapacity(64, 64 * RequestWindow.computeWeight(1_024))).isFalse();
  }

  private void runSeconds(int seconds, long latencyMillis, int ratePerSecond) {
    for (int tick = 0; tick < seconds * 10; tick++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      for (int count = 0; count < ratePerSecond / 10; count++) {
        window.recordOutcome(TimeUnit.MILLISECONDS.toNanos(latencyMillis), 1);
      }
      int openCount = (int) (ratePerSecond * latencyMillis / 1_000);
      window.resizeIfDue(nowNanos, openCount, openCount);
    }
  }
}
