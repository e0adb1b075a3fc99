package io.kestrel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.kestrel.core.api.session.HolderTable;
import io.kestrel.server.RecordingDiagnostics;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionLimiterTest {
  @ParameterizedTest
  @CsvSource({"true, 2000", "false, 500"})
  void pausesAcceptingAfterEachConnection(boolean usesStageLoop, long expectedPauseMicros) {
    EmbeddedChannel listener = new EmbeddedChannel();
    EmbeddedChannel connection = new EmbeddedChannel();
    connection.freezeTime();
    listener
        .pipeline()
        .addLast(
            new ConnectionLimiter(
                (usesStageLoop ? connection : listener).eventLoop(), new RecordingDiagnostics()));

    listener.writeInbound(connection);

    advanceTime(connection, expectedPauseMicros - 1);
    assertThat(listener.config().isAutoRead()).isFalse();
    advanceTime(connection, 1);
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void limitsTheHandshakesOfAHostUntilOneOfItsClientsAuthenticates() {
    EmbeddedChannel listener = new EmbeddedChannel();
    listener.freezeTime();
    ConnectionLimiter limiter =
        new ConnectionLimiter(listener.eventLoop(), new RecordingDiagnostics());
    listener.pipeline().addLast(limiter);

    List<Channel> admitted = openConnections(listener, "127.0.0.2", 600);
    assertThat(admitted).hasSize(500);
    assertThat(openConnections(listener, "127.0.0.3", 1)).hasSize(1);
    listener.advanceTimeBy(1, TimeUnit.SECONDS);
    assertThat(openConnections(listener, "127.0.0.2", 600)).hasSize(10);

    limiter
        .findConnection(
            Attributes.newBuilder()
                .set(Grpc.TRANSPORT_ATTR_LOCAL_ADDR, admitted.getFirst().localAddress())
                .set(Grpc.TRANSPORT_ATTR_REMOTE_ADDR, admitted.getFirst().remoteAddress())
                .build())
        .replaceHolder(HolderTable.ANONYMOUS, "bank 1");
    assertThat(openConnections(listener, "127.0.0.2", 600)).hasSize(600);
    assertThat(openConnections(listener, "127.0.0.3", 600)).hasSize(500);
  }

  /** Returns the connections that the limiter passes on for a handshake. */
  private static List<Channel> openConnections(EmbeddedChannel listener, String host, int count) {
    for (int port = 1; port <= count; port++) {
      SocketAddress source = new InetSocketAddress(InetAddress.ofLiteral(host), port);
      listener.writeInbound(
          new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
              return source;
            }
          });
    }
    return Stream.generate(listener::<Channel>readInbound).takeWhile(Objects::nonNull).toList();
  }

  private static void advanceTime(EmbeddedChannel channel, long micros) {
    channel.advanceTimeBy(micros, TimeUnit.MICROSECONDS);
    channel.runScheduledPendingTasks();
  }

  @Test
  void backlogOfOneHostWithoutAKeyDoesNotDelayTheNextConnection() {
    EmbeddedChannel listener = new EmbeddedChannel();
    listener
        .pipeline()
        .addLast(new ConnectionLimiter(listener.eventLoop(), new RecordingDiagnostics()));

    listener.freezeTime();
    long delayMicros = 0;
    for (int count = 0; count < 4_096; count++) {
      EmbeddedChannel accepted = new EmbeddedChannel();
      accepted.freezeTime();
      listener.writeInbound(accepted);
      while (!listener.config().isAutoRead() && delayMicros < 10_000_000) {
        accepted.advanceTimeBy(100, TimeUnit.MICROSECONDS);
        accepted.runPendingTasks();
        advanceTime(listener, 100);
        delayMicros += 100;
      }
    }

    assertThat(delayMicros).isLessThan(500_000);
  }
}
