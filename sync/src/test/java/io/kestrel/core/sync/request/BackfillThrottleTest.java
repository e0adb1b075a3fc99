package io.kestrel.core.sync.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class BackfillThrottleTest {
  private static final Duration TICK = Duration.ofMillis(200);
  private static final long MAX_BYTES_PER_SECOND = 250_000_000;
  private static final Duration RAMP = Duration.ofSeconds(6);

  private final BackfillThrottle throttle = new BackfillThrottle(MAX_BYTES_PER_SECOND);
  private long nowNanos;
  private long pacingDelayMillis;

  @Test
  void reachesTheWholeBudgetWithoutAnyCut() {
    for (long tick = 0; tick < RAMP.dividedBy(TICK); tick++) {
      throttle.onTick(0, 0);
    }

    assertThat(throttle.getBytesPerSecond()).isEqualTo((double) MAX_BYTES_PER_SECOND);
  }

  @Test
  void neverExceedsABudgetBelowItsOwnMinimum() {
    BackfillThrottle limited = new BackfillThrottle(1_000);
    assertThat(limited.getBytesPerSecond()).isEqualTo(1_000);

    limited.onTick(0, 0);

    assertThat(limited.getBytesPerSecond()).isEqualTo(1_000);
  }

  @Test
  void yieldsWhileCutsAreDelayedAndRecoversAfterwards() {
    runWithDelay(RAMP, 200);
    runWithDelay(RAMP, 200 + BackfillThrottle.MAX_EXCESS_DELAY_MILLIS);
    assertThat(throttle.getBytesPerSecond()).isEqualTo((double) MAX_BYTES_PER_SECOND);

    runWithDelay(RAMP, 240);
    assertThat(throttle.getBytesPerSecond()).isEqualTo(BackfillThrottle.MIN_BYTES_PER_SECOND);

    runWithDelay(RAMP, 200);
    assertThat(throttle.getBytesPerSecond()).isEqualTo((double) MAX_BYTES_PER_SECOND);
  }

  @Test
  void jitterAloneDoesNotHoldTheRateDown() {
    RandomGenerator random = new SplittableRandom(1);
    double rateSum = 0;
    for (int tick = 0; tick < 600; tick++) {
      runWithDelay(TICK, 200 + random.nextLong(80));
      rateSum += throttle.getBytesPerSecond();
    }
    assertThat(rateSum / 600).isGreaterThan(0.8 * MAX_BYTES_PER_SECOND);

    for (int tick = 0; tick < 20; tick++) {
      runWithDelay(TICK, 280 + random.nextLong(80));
    }
    assertThat(throttle.getBytesPerSecond()).isEqualTo(BackfillThrottle.MIN_BYTES_PER_SECOND);
  }

  @Test
  void acceptsALastingDelayAsTheNewMinimum() {
    runWithDelay(RAMP, -30_000);

    runWithDelay(Duration.ofNanos(2 * BackfillThrottle.WINDOW_NANOS), 200);

    assertThat(throttle.getBytesPerSecond()).isEqualTo((double) MAX_BYTES_PER_SECOND);
  }

  @Test
  void yieldsWhileTheBatchIntervalIsExtendedAlthoughCutsAreOnTime() {
    runWithDelay(RAMP, 200);

    pacingDelayMillis = 100;
    runWithDelay(RAMP, 200);
    assertThat(throttle.getBytesPerSecond()).isEqualTo(BackfillThrottle.MIN_BYTES_PER_SECOND);

    pacingDelayMillis = PacingLimit.MAX_EXCESS_DELAY_MILLIS;
    runWithDelay(Duration.ofSeconds(15), 200);
    assertThat(throttle.getBytesPerSecond()).isEqualTo((double) MAX_BYTES_PER_SECOND);
  }

  @Test
  void acceptsAnExtensionThatLastsAtTheMinimumRate() {
    runWithDelay(RAMP, 200);

    pacingDelayMillis = 100;
    runWithDelay(Duration.ofSeconds(20), 200);

    assertThat(throttle.getBytesPerSecond()).isEqualTo((double) MAX_BYTES_PER_SECOND);
  }

  private void runWithDelay(Duration duration, long delayMillis) {
    for (long tick = 0; tick < duration.dividedBy(TICK); tick++) {
      throttle.recordCutDelay(delayMillis);
      nowNanos += TICK.toNanos();
      throttle.onTick(nowNanos, pacingDelayMillis);
    }
  }
}
