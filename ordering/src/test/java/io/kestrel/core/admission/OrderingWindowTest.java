package io.kestrel.core.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OrderingWindowTest {
  private static final long BYTES_PER_MILLISECOND = 20_000;
  private static final long CUT_INTERVAL_MILLIS = 10;

  private final OrderingWindow window = new OrderingWindow(MILLISECONDS.toNanos(700), () -> 0, 0);
  private long nowNanos;

  @Test
  void chainWindowIsTwiceTheSixMegabytesOfABusyChain() {
    recordCuts(300, 400);

    assertThat(window.getChainWindowBytes()).isGreaterThan(12_000_000);
    assertThat(window.getCongestionWindowBytes(nowNanos)).isEqualTo(Long.MAX_VALUE);
    assertThat(window.estimateLeaderWindowBytes(nowNanos)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void stallReducesNoWindow() {
    recordCuts(300, 1_000);
    nowNanos += MILLISECONDS.toNanos(700);

    for (long delayMillis = 1_000; delayMillis > 300; delayMillis -= 20) {
      recordCuts(delayMillis, CUT_INTERVAL_MILLIS);
      assertThat(window.getChainWindowBytes()).isGreaterThan(12_000_000);
      assertThat(window.getCongestionWindowBytes(nowNanos)).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void growingDelayReducesTheWindowUntilThatProvesIneffective() {
    recordCuts(200, 1_000);
    for (long delayMillis = 200; delayMillis <= 400; delayMillis += 5) {
      recordCuts(delayMillis, CUT_INTERVAL_MILLIS);
    }
    assertThat(window.getCongestionWindowBytes(nowNanos)).isLessThan(200 * BYTES_PER_MILLISECOND);

    recordCuts(400, 1_200);

    assertThat(window.getCongestionWindowBytes(nowNanos))
        .isGreaterThan(400 * BYTES_PER_MILLISECOND);
  }

  @Test
  void baseDelayExpires() {
    recordCuts(130, 100);

    recordCuts(200, 21_000);

    assertThat(window.estimateLeaderWindowBytes(nowNanos)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void rateBeforeACongestionIsExemptForALimitedTime() {
    long ageNanos = MILLISECONDS.toNanos(600);
    recordCuts(200, 2_000);
    recordCuts(600, 1_000);

    assertThat(window.computeExemptBytes(ageNanos, nowNanos))
        .isGreaterThan(600 * BYTES_PER_MILLISECOND);
    assertThat(window.computeExemptBytes(ageNanos, nowNanos + MILLISECONDS.toNanos(30_000)))
        .isLessThan(600 * BYTES_PER_MILLISECOND);
  }

  private void recordCuts(long delayMillis, long durationMillis) {
    for (long count = 0; count < durationMillis / CUT_INTERVAL_MILLIS; count++) {
      nowNanos += MILLISECONDS.toNanos(CUT_INTERVAL_MILLIS);
      window.recordCut(
          CUT_INTERVAL_MILLIS * BYTES_PER_MILLISECOND, MILLISECONDS.toNanos(delayMillis), nowNanos);
    }
  }
}
