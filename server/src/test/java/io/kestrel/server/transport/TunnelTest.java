package io.kestrel.server.transport;

import static io.kestrel.server.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.server.datagram.PathType;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two transports on loopback sockets. Another socket holds the receiver's UDP port. */
class TunnelTest {
  private static final SigningContext SIGNING = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);
  private static final TransportLimits LIMITS =
      new TransportLimits(10, 20, Integer.MAX_VALUE, Integer.MAX_VALUE, 8 << 20, 2, 1024);

  private final Random random = new Random(1);
  private TestPeer sender;
  private TestPeer receiver;
  private DatagramSocket udpBlocker;

  @BeforeEach
  void startPeers() throws IOException {
    sender = new TestPeer(SIGNING, PrivateKey.generate(random), 0, LIMITS);
    sender.exchangeMode = DeliveryMode.UNORDERED;
    receiver = new TestPeer(SIGNING, PrivateKey.generate(random), 0, LIMITS);
    receiver.close();
    udpBlocker = new DatagramSocket(receiver.port, InetAddress.getLoopbackAddress());
    restartReceiver();
    sender.addAddressOf(receiver);
  }

  @AfterEach
  void closePeers() {
    assertThat(sender.thread.getTermination()).isNotDone();
    assertThat(receiver.thread.getTermination()).isNotDone();
    udpBlocker.close();
    sender.close();
    receiver.close();
  }

  @Test
  void deliversMessagesOfAllSizes() {
    waitForTunnel();

    IntStream.of(1, 1_324, 1_325, 200_000, Network.MAX_MESSAGE_BYTES)
        .forEach(this::assertDelivered);

    assertThat(sender.diagnostics.getCount("tunnel_dialed")).isOne();
    assertThat(receiver.diagnostics.hasEvent("datagram_invalid")).isFalse();
  }

  @Test
  void dialsAgainAfterThePeerHasRestarted() throws IOException {
    waitForTunnel();

    receiver.close();
    waitUntil(() -> !hasMeasuredPath());
    restartReceiver();

    waitForTunnel();
    assertDelivered(20_000);
  }

  @Test
  void returnsToUdpOnceItWorks() throws IOException {
    waitForTunnel();

    receiver.close();
    udpBlocker.close();
    restartReceiver();

    waitUntil(
        () -> {
          sender.send(receiver, Topic.EXCHANGE);
          return sender.network.getDatagramStatistics().datagramPeerCount() == 1;
        });
  }

  @Test
  void refusesMoreConnectionsThanOneTunnelHas() throws SSLException {
    AtomicInteger closedCount = dialConnections(PathType.TUNNEL_CONNECTION_COUNT + 3, new byte[1]);

    receiver.diagnostics.awaitEvent("datagram_invalid");
    waitUntil(() -> closedCount.get() == 3);
  }

  @Test
  void refusesAnUnknownPeer() throws SSLException {
    receiver.addresses.clear();

    AtomicInteger closedCount = dialConnections(1, new byte[1]);

    waitUntil(() -> closedCount.get() == 1);
    assertThat(receiver.diagnostics.hasEvent("datagram_invalid")).isFalse();
  }

  @Test
  void closesAtAFrameThatIsLargerThanAPacket() throws SSLException {
    AtomicInteger closedCount = dialConnections(1, new byte[DtlsSession.MAX_DATAGRAM_BYTES + 1]);

    waitUntil(() -> closedCount.get() == 1);
  }

  /** Sends {@code packet} on each new connection, and returns the count of closed ones. */
  private AtomicInteger dialConnections(int connectionCount, byte[] packet) throws SSLException {
    AtomicInteger closedCount = new AtomicInteger();
    Connector connector =
        new Connector(
            sender.loops.getBackgroundLoop(),
            new TlsContexts(SIGNING, sender.privateKey),
            sender.diagnostics);
    for (int index = 0; index < connectionCount; index++) {
      Tunnel tunnel = new Tunnel(sender.thread, sender.diagnostics);
      tunnel.setHandlers(_ -> {}, closedCount::incrementAndGet);
      connector.dial(
          receiver.getAddress(),
          TrafficClass.TUNNEL,
          receiver.key,
          connection ->
              connection.moveToLoop(
                  sender.loops.getReplicaLoop(),
                  _ -> {
                    tunnel.addConnection(connection);
                    tunnel.getPacketSink().sendPacket(packet);
                  },
                  _ -> tunnel.close()),
          _ -> closedCount.incrementAndGet());
    }
    return closedCount;
  }

  private void restartReceiver() throws IOException {
    receiver = new TestPeer(SIGNING, receiver.privateKey, receiver.port, LIMITS);
    receiver.addAddressOf(sender);
  }

  private boolean hasMeasuredPath() {
    return !sender.network.getDatagramStatistics().roundTripSecondsByAddress().isEmpty();
  }

  private void waitForTunnel() {
    waitUntil(
        () -> {
          sender.send(receiver, Topic.EXCHANGE);
          return hasMeasuredPath();
        });
    assertThat(sender.network.getDatagramStatistics().fallbackPeerCount()).isOne();
  }

  private void assertDelivered(int sizeBytes) {
    byte[] message = new byte[sizeBytes];
    random.nextBytes(message);
    sender.send(receiver, Topic.EXCHANGE, message);
    waitUntil(
        () -> receiver.received.stream().anyMatch(next -> Arrays.equals(next.message(), message)));
  }
}
