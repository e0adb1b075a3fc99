package io.kestrel.core.sync.index;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaggeredStartTest {
  private static final int RANGE_ENTRY_COUNT = 200_000;

  /** Waits for 60,000 entries or 1.5 s. */
  private final StaggeredStart start = new StaggeredStart(RANGE_ENTRY_COUNT, 100_000);

  @Test
  void startsAtItsShareOfTheNextRange() {
    assertThat(start.tryStart(RANGE_ENTRY_COUNT + 59_000, 0)).isFalse();
    assertThat(start.tryStart(RANGE_ENTRY_COUNT + 61_000, 1)).isTrue();
  }

  @Test
  void startsAfterADelayEachTimeInAnIdleLedger() {
    assertThat(start.tryStart(RANGE_ENTRY_COUNT, 0)).isFalse();
    assertThat(start.tryStart(RANGE_ENTRY_COUNT, SECONDS.toNanos(2))).isTrue();
    assertThat(start.tryStart(2 * RANGE_ENTRY_COUNT, SECONDS.toNanos(60))).isFalse();
  }

  @Test
  void startsIfTheLedgerPassesItsShareBetweenTwoCalls() {
    assertThat(start.tryStart(RANGE_ENTRY_COUNT + 59_000, 0)).isFalse();
    assertThat(start.tryStart(2 * RANGE_ENTRY_COUNT + 1_000, 1)).isTrue();
  }
}
