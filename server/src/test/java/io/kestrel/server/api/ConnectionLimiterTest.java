package io.kestrel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.RecordingDiagnostics;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConnectionLimiterTest {
  @Test
  @ExpectedToFail(
      value = "all sources share one rate of handshakes",
      withExceptions = AssertionError.class)
  void backlogOfOneHostWithoutAKeyDoesNotDelayTheNextConnection() {
    EmbeddedChannel listener = new EmbeddedChannel();
    listener
        .pipeline()
        .addLast(new ConnectionLimiter(listener.eventLoop(), new RecordingDiagnostics()));

    long delayMicros = 0;
    for (int count = 0; count < 4_096; count++) {
      EmbeddedChannel accepted = new EmbeddedChannel();
      accepted.freezeTime();
      listener.writeInbound(accepted);
      while (!listener.config().isAutoRead() && delayMicros < 10_000_000) {
        accepted.advanceTimeBy(100, TimeUnit.MICROSECONDS);
        accepted.runPendingTasks();
        delayMicros += 100;
      }
    }

    assertThat(delayMicros).isLessThan(500_000);
  }
}
