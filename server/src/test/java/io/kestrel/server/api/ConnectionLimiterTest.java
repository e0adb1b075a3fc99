package io.kestrel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.RecordingDiagnostics;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConnectionLimiterTest {
  @ParameterizedTest
  @CsvSource({"true, 2000", "false, 500"})
  void pausesAcceptingAfterEachConnection(boolean usesReplicaLoop, long expectedPauseMicros) {
    EmbeddedChannel listener = new EmbeddedChannel();
    EmbeddedChannel connection = new EmbeddedChannel();
    connection.freezeTime();
    listener
        .pipeline()
        .addLast(
            new ConnectionLimiter(
                (usesReplicaLoop ? connection : listener).eventLoop(), new RecordingDiagnostics()));

    listener.writeInbound(connection);

    advanceTime(connection, expectedPauseMicros - 1);
    assertThat(listener.config().isAutoRead()).isFalse();
    advanceTime(connection, 1);
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  private static void advanceTime(EmbeddedChannel channel, long micros) {
    channel.advanceTimeBy(micros, TimeUnit.MICROSECONDS);
    channel.runScheduledPendingTasks();
  }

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
