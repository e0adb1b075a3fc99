package io.kestrel.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EventLoopLagTest {
  private final EventLoopLag lag = new EventLoopLag();

  @Test
  void onePauseDoesNotCount() {
    assertThat(recordDelaysMillis(0, 1_100, 1)).isZero();
  }

  @Test
  void pausesCountUntilEightTicksArePunctual() {
    assertThat(recordDelaysMillis(1_100, 0, 1_100, 1, 0, 2, 0, 0, 4, 1)).isEqualTo(1_000);
    assertThat(recordDelaysMillis(0)).isZero();
  }

  @Test
  void shortageCountsBetweenItsLongDelays() {
    assertThat(recordDelaysMillis(400, 300, 12, 35, 11, 8, 10, 0, 9, 20)).isEqualTo(300);
  }

  @Test
  void lagReturnsWithTheFirstLateTick() {
    recordDelaysMillis(400, 300, 0, 0, 0, 0, 0, 0, 0, 0);

    assertThat(recordDelaysMillis(40)).isEqualTo(300);
  }

  /** Returns the lag after the last delay. */
  private long recordDelaysMillis(long... delaysMillis) {
    for (long delayMillis : delaysMillis) {
      lag.recordSample(TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }
    return TimeUnit.NANOSECONDS.toMillis(lag.getLagNanos());
  }
}
