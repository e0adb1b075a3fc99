package io.kestrel.client.internal.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BankWindowTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Test
  void coversARoundTripThatTheExtraDelayExtends() {
    BankWindow window = new BankWindow();
    window.onQuotaExceeded();
    window.recordSent(2_500);
    for (int second = 0; second < 3; second++) {
      assertThat(window.computeAllowedCount(5_000, SECOND_NANOS, second * SECOND_NANOS)).isZero();
      window.recordReceipt(1_000, second * SECOND_NANOS);
    }

    assertThat(window.computeAllowedCount(5_000, SECOND_NANOS, 2 * SECOND_NANOS)).isPositive();
    assertThat(window.computeAllowedCount(5_000, 0, 2 * SECOND_NANOS)).isZero();
  }
}
