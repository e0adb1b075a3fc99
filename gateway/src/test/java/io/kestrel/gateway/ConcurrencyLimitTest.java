package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
  @Test
  void refusesUnitsOverItsCapacityUntilSomeAreReleased() {
    ConcurrencyLimit limit = new ConcurrencyLimit("open transfers", 3);

    try (var _ = limit.reserveUnits(2)) {
      assertThatThrownBy(() -> limit.reserveUnits(2))
          .hasMessageContaining("limit of 3 open transfers")
          .isInstanceOfSatisfying(
              HttpError.class, error -> assertThat(error.getStatus()).isEqualTo(429));
    }
    assertThat(limit.reserveUnits(3)).isNotNull();
  }

  @Test
  void givesAnOversizedWaiterAllUnitsAndRefusesTheNextAfterItsTimeout()
      throws InterruptedException {
    ConcurrencyLimit limit = new ConcurrencyLimit("bytes", 3);
    try (var _ = limit.awaitUnits(5, Duration.ZERO)) {
      assertThatThrownBy(() -> limit.awaitUnits(1, Duration.ofMillis(1)))
          .hasMessageContaining("limit of 3 bytes");
    }
    assertThat(limit.reserveUnits(3)).isNotNull();
    assertThatThrownBy(() -> limit.reserveUnits(1)).isInstanceOf(HttpError.class);
  }
}
