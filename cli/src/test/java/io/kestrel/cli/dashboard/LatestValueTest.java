package io.kestrel.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.local.Polling;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LatestValueTest {
  @Test
  void callInFlightDoesNotMakeAnOldValueRecent() throws InterruptedException {
    LatestValue<String> latest = new LatestValue<>();
    latest.refreshValue(() -> CompletableFuture.completedFuture("available")).join();
    var _ = latest.refreshValue(CompletableFuture::new);

    assertThat(latest.findRecentValue(Long.MAX_VALUE)).isEqualTo("available");
    assertThat(
            Polling.waitUntil(
                () -> latest.findRecentValue(1_000_000) == null, Duration.ofMinutes(1)))
        .isTrue();
  }
}
