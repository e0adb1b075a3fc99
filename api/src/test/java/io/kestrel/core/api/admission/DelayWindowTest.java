package io.kestrel.core.api.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class DelayWindowTest {
  private static final int MIN_LIMIT = 10;
  private static final int TARGET_MILLIS = 200;

  private final DelayWindow window =
      new DelayWindow(
          new DelayWindow.Bounds(
              MIN_LIMIT,
              100,
              100_000,
              MILLISECONDS.toNanos(TARGET_MILLIS),
              MILLISECONDS.toNanos(1_000)));
  private final BankFlow bank = new BankFlow(new BankFlow.Key(1, 1));
  private long nowNanos;

  @Test
  void limitFollowsTheCapacityUpAndDown() {
    runRounds(10, cost -> cost / 5);
    assertThat(window.getLimit()).isBetween(5L * TARGET_MILLIS, 5L * TARGET_MILLIS + 2 * MIN_LIMIT);

    runRounds(10, cost -> cost);
    assertThat(window.getLimit()).isBetween((long) TARGET_MILLIS, TARGET_MILLIS + 2L * MIN_LIMIT);
  }

  @Test
  void oneStallKeepsTheLimit() {
    runRounds(10, cost -> cost / 5);
    long limit = window.getLimit();
    runRounds(1, _ -> TARGET_MILLIS);

    runRounds(1, _ -> 1_500);

    assertThat(window.getLimit()).isGreaterThanOrEqualTo(limit);
  }

  @Test
  void delayThatASmallerWindowDoesNotShortenIsNoQueue() {
    runRounds(10, cost -> cost / 5);
    long limit = window.getLimit();

    runRounds(12, _ -> 2 * TARGET_MILLIS);

    assertThat(window.getLimit()).isGreaterThan(10 * limit);
  }

  @Test
  void targetReturnsOnceThatDelayIsAQueue() {
    runRounds(10, cost -> cost / 5);
    runRounds(5, _ -> 2 * TARGET_MILLIS);
    assertThat(window.getTargetNanos()).isGreaterThan(MILLISECONDS.toNanos(2 * TARGET_MILLIS));

    runRounds(30, cost -> cost / 5);

    assertThat(window.getTargetNanos()).isEqualTo(MILLISECONDS.toNanos(TARGET_MILLIS));
  }

  @Test
  void overdueRequestsStopOnlyTheirBankAndLeaveAfterATimeout() {
    var _ = window.openSlot(bank, 100, 0);
    assertThat(window.hasTimelyCapacity()).isFalse();

    window.applyTimeouts(MILLISECONDS.toNanos(2 * TARGET_MILLIS + 1));
    assertThat(window.hasTimelyCapacity()).isTrue();
    assertThat(window.getFreeCost()).isZero();
    assertThat(bank.overdueCount).isOne();

    window.applyTimeouts(MILLISECONDS.toNanos(3_001));
    assertThat(window.getFreeCost()).isEqualTo(100);
    assertThat(bank.overdueCount).isZero();
  }

  /** Each round fills the window, and completes all of it after the delay for that cost. */
  private void runRounds(int roundCount, LongUnaryOperator computeDelayMillis) {
    for (int round = 0; round < roundCount; round++) {
      List<DelayWindow.Slot> slots = new ArrayList<>();
      while (window.getFreeCost() > 0) {
        slots.add(window.openSlot(bank, 1, nowNanos));
      }
      nowNanos += MILLISECONDS.toNanos(computeDelayMillis.applyAsLong(slots.size()));
      slots.forEach(slot -> window.completeSlot(slot, 0, /* mayBeStall= */ true, nowNanos));
      window.resizeLimit(/* isFull= */ true, nowNanos);
    }
  }
}
