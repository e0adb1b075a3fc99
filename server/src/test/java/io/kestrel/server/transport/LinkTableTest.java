package io.kestrel.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.server.RecordingDiagnostics;
import io.kestrel.server.runtime.EventLoops;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs on virtual time. No dial completes, so every message stays in its queue. */
class LinkTableTest {
  private final Random random = new Random(1);
  private final EmbeddedChannel clock = new EmbeddedChannel();
  private LinkTable table;
  private int receivedCount;

  @BeforeEach
  void createTable() throws Exception {
    EventLoops closedLoops = new EventLoops();
    closedLoops.close();
    RecordingDiagnostics diagnostics = new RecordingDiagnostics();
    TlsContexts tls =
        new TlsContexts(
            new SigningContext(Ed25519.INSTANCE, Hash.ZERO), PrivateKey.generate(random));
    clock.freezeTime();
    table =
        new LinkTable(
            TrafficClass.ORDERING,
            clock.eventLoop(),
            new LoopScheduler(),
            new Connector(closedLoops.getBackgroundLoop(), tls, diagnostics),
            TransportLimits.DEFAULT,
            diagnostics,
            (_, _, _) -> receivedCount++);
    table.startTicks();
  }

  @Test
  void dropsStalledQueuesBeforeALargerNewBroadcast() {
    for (int count = 0; count < 19; count++) {
      sendToNewPeer(new byte[3 << 20]);
    }
    runTick();
    assertThat(table.getQueuedBytes() >> 20).isEqualTo(19 * 3);

    byte[] broadcast = new byte[4 << 20];
    for (int count = 0; count < 10; count++) {
      sendToNewPeer(broadcast);
    }
    runTick();

    assertThat(table.getQueuedBytes() >> 20).isEqualTo(18 * 3 + 10 * 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FrameFormat.KEEPALIVE_HEADER})
  void readsAFloodingMemberAtItsRateAndLosesNoMessage(int header) throws Exception {
    PublicKey peer = createPeer();
    EmbeddedChannel channel = new EmbeddedChannel();
    Connection connection =
        new Connection(
            channel, SSLContext.getDefault().createSSLEngine(), peer, TrafficClass.ORDERING, false);
    channel.pipeline().addLast(connection);
    Link link =
        new Link(
            peer,
            false,
            table,
            clock.eventLoop(),
            TransportLimits.DEFAULT,
            new RecordingDiagnostics());
    link.updateAddress("127.0.0.1:1");
    link.attach(connection);

    int frameCount = 0;
    for (int millis = 0; millis < 1_000; millis++) {
      for (int count = 0; count < 100 && channel.config().isAutoRead(); count++) {
        connection.onPlaintext(Unpooled.copyInt(header));
        frameCount++;
      }
      clock.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      clock.runPendingTasks();
    }

    assertThat(frameCount).isBetween(40_000, 41_000);
    assertThat(receivedCount).isEqualTo(header == 0 ? frameCount : 0);
  }

  @Test
  void dropsTheExcessDatagramsOfOnlyTheFloodingMember() {
    KnownPeerThrottle throttle = table.getKnownPeerThrottle();
    PublicKey peer = createPeer();

    assertThat(IntStream.range(0, 20_000).filter(_ -> throttle.tryAdmitMessage(peer, 0)).count())
        .isEqualTo(8_192);
    assertThat(throttle.tryAdmitMessage(createPeer(), 0)).isTrue();
    assertThat(throttle.tryAdmitMessage(peer, 0)).isFalse();
  }

  private final class LoopScheduler implements Scheduler {
    @Override
    public long getMonotonicNanos() {
      return clock.eventLoop().ticker().nanoTime();
    }

    @Override
    public long getWallClockMillis() {
      return TimeUnit.NANOSECONDS.toMillis(getMonotonicNanos());
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      var timer = clock.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    }
  }

  private PublicKey createPeer() {
    return Ed25519.INSTANCE.derivePublicKey(PrivateKey.generate(random));
  }

  private void sendToNewPeer(byte[] message) {
    table.send(createPeer(), "127.0.0.1:1", Topic.EXCHANGE, message);
  }

  private void runTick() {
    clock.advanceTimeBy(TransportLimits.DEFAULT.tickMillis(), TimeUnit.MILLISECONDS);
    clock.runPendingTasks();
  }
}
