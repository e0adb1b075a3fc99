package io.kestrel.server.transport;

import static io.kestrel.server.Await.takeNext;
import static io.kestrel.server.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two transports on loopback sockets. The sender's datagrams pass through a relay. */
class DatagramTransportTest {
  private static final SigningContext SIGNING = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);
  private static final int MAX_RECORDS_PER_KEY = 1_000;

  /** Five minutes, so only {@link #runLinkTicks} reaches it. */
  private static final int IDLE_TIMEOUT_TICKS = 30_000;

  private static final TransportLimits LIMITS =
      new TransportLimits(
          10, 2, Integer.MAX_VALUE, IDLE_TIMEOUT_TICKS, 8 << 20, 2, 1024, MAX_RECORDS_PER_KEY);

  private final Random random = new Random(1);
  private TestPeer sender;
  private TestPeer receiver;
  private DatagramRelay relay;

  @BeforeEach
  void startPeers() throws Exception {
    sender = new TestPeer(SIGNING, PrivateKey.generate(random), 0, LIMITS);
    sender.exchangeMode = DeliveryMode.UNORDERED;
    receiver = new TestPeer(SIGNING, PrivateKey.generate(random), 0, LIMITS);
    relay = new DatagramRelay(receiver);
    sender.addresses.put(receiver.key, relay.getAddress());
    dialSender();
  }

  @AfterEach
  void closePeers() {
    assertThat(sender.thread.getTermination()).isNotDone();
    assertThat(receiver.thread.getTermination()).isNotDone();
    sender.close();
    receiver.close();
    relay.close();
  }

  @Test
  void deliversMessagesOfAllSizesInEncryptedDatagramsThatFitTheMtu() {
    waitForDatagramPath();
    String plaintext = "transfer".repeat(100);

    assertDelivered(plaintext.getBytes(StandardCharsets.ISO_8859_1));
    IntStream.of(1, 1_324, 1_325, 200_000, Network.MAX_MESSAGE_BYTES)
        .forEach(size -> assertDelivered(createBytes(size)));

    assertThat(relay.observed)
        .allMatch(datagram -> datagram.length <= DtlsSession.MAX_DATAGRAM_BYTES)
        .noneMatch(
            datagram -> new String(datagram, StandardCharsets.ISO_8859_1).contains("transfer"));
    assertThat(receiver.diagnostics.hasEvent("datagram_invalid")).isFalse();
  }

  @Test
  void parityRecoversALostDatagram() {
    waitForDatagramPath();
    AtomicInteger datagramCount = new AtomicInteger();
    relay.rule =
        datagram -> datagramCount.incrementAndGet() % 20 == 0 ? List.of() : List.of(datagram);

    waitUntil(
        () -> {
          assertDelivered(createBytes(20_000));
          return receiver.diagnostics.hasEvent("datagram_recovered");
        });
  }

  @Test
  void dropsForgedTruncatedAndReplayedDatagramsAndAnswersNone() throws IOException {
    waitForDatagramPath();
    byte[] message = createBytes(100);
    assertDelivered(message);
    byte[] genuine = List.copyOf(relay.observed).getLast();

    for (int index = 0; index < genuine.length; index++) {
      byte[] forged = genuine.clone();
      forged[index] ^= 1;
      relay.sendToTarget(forged);
      relay.sendToTarget(Arrays.copyOf(genuine, index));
      relay.sendToTarget(genuine);
    }

    receiver.diagnostics.awaitEvent("datagram_unauthenticated");
    receiver.diagnostics.awaitEvent("datagram_replayed");
    assertDelivered(createBytes(5_000));
    assertThat(receiver.received)
        .extracting(next -> next.message().length)
        .isSubsetOf(0, 100, 5_000);
    assertThat(receiver.diagnostics.hasEvent("datagram_invalid")).isFalse();
    assertThat(relay.replyCount).hasValue(0);
  }

  @Test
  void sessionSurvivesAFloodWithItsId() throws IOException {
    waitForDatagramPath();
    byte[] genuine = List.copyOf(relay.observed).getLast();

    for (int count = 0; count < 20_000; count++) {
      byte[] forged = createBytes(count % 2 == 0 ? genuine.length : 21 + random.nextInt(3_000));
      System.arraycopy(genuine, 0, forged, 0, random.nextInt(22));
      relay.sendToTarget(forged);
    }

    assertDelivered(createBytes(5_000));
    waitForDatagramPath();
    assertThat(receiver.diagnostics.hasEvent("datagram_invalid")).isFalse();
    assertThat(relay.replyCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_280})
  void usesTcpWhileThePathDropsDatagramsAboveASize(int maxDatagramBytes) {
    waitForDatagramPath();

    relay.rule = datagram -> datagram.length > maxDatagramBytes ? List.of() : List.of(datagram);

    assertDelivered(createBytes(52_000));
    waitUntil(() -> sender.network.getDatagramStatistics().fallbackPeerCount() == 1);
    assertDelivered(createBytes(52_000));
    relay.rule = List::of;
    waitForDatagramPath();
  }

  @Test
  void rejectsMutatedHandshakesAndKeepsTheSession() throws Exception {
    waitForDatagramPath();
    SSLEngine engine =
        new TlsContexts(SIGNING, sender.privateKey).createDatagramEngine(receiver.key, true);
    byte[] clientHello = new DtlsSession(0, engine).continueHandshake(new byte[0]);

    waitUntil(
        () -> {
          byte[] records = clientHello.clone();
          records[random.nextInt(records.length)] = (byte) random.nextInt();
          sender.send(
              receiver,
              Topic.TRANSPORT,
              new HandshakeFlight(random.nextLong(), true, records).toBytes());
          return receiver.diagnostics.hasEvent("datagram_handshake_failed");
        });

    assertDelivered(createBytes(5_000));
  }

  @Test
  void handshakeFailsWithAnotherIdentityThanTheConnections() throws Exception {
    TlsContexts impostor = new TlsContexts(SIGNING, PrivateKey.generate(random));
    DtlsSession client = new DtlsSession(0, impostor.createDatagramEngine(receiver.key, true));
    DtlsSession server =
        new DtlsSession(
            0,
            new TlsContexts(SIGNING, receiver.privateKey).createDatagramEngine(sender.key, false));

    assertThatThrownBy(
            () -> {
              byte[] flight = new byte[0];
              for (int round = 0; round < 4; round++) {
                flight = server.continueHandshake(client.continueHandshake(flight));
              }
            })
        .hasMessageContaining("expected identityKey=" + sender.key);
  }

  @Test
  void datagramsKeepTheConnectionFromItsIdleTimeout() throws InterruptedException {
    waitForDatagramPath();

    for (int round = 0; round < 4; round++) {
      assertDelivered(createBytes(16));
      runLinkTicks(IDLE_TIMEOUT_TICKS / 3);
    }

    assertThat(sender.disconnected).isEmpty();
    assertThat(receiver.disconnected).isEmpty();
    runLinkTicks(IDLE_TIMEOUT_TICKS);
    assertThat(sender.disconnected).contains(receiver.key);
  }

  @Test
  void replacesASessionOnceWhenItsKeyIsUsedUp() {
    waitUntil(
        () -> {
          sender.send(receiver, Topic.EXCHANGE);
          return sender.diagnostics.getCount("datagram_session_started") >= 3;
        });

    Map<Long, Long> countsBySessionId =
        relay.observed.stream()
            .collect(
                Collectors.groupingBy(
                    datagram -> ByteBuffer.wrap(datagram).getLong(),
                    LinkedHashMap::new,
                    Collectors.counting()));
    assertThat(countsBySessionId.values().stream().limit(2))
        .hasSize(2)
        .allMatch(count -> count > MAX_RECORDS_PER_KEY / 2);
  }

  @Test
  void startsANewSessionWithARestartedPeer() throws Exception {
    waitForDatagramPath();

    receiver.close();
    receiver = new TestPeer(SIGNING, receiver.privateKey, 0, LIMITS);
    relay.setTarget(receiver);
    dialSender();

    assertDelivered(createBytes(100));
    waitForDatagramPath();
  }

  /** The relay has no TCP port, so the receiver opens the connection. */
  private void dialSender() throws InterruptedException {
    receiver.addAddressOf(sender);
    receiver.send(sender, Topic.AGREEMENT);
    takeNext(sender.received);
  }

  private void runLinkTicks(int tickCount) throws InterruptedException {
    sender.network.getOrderingLinks().runTicks(tickCount).sync();
    receiver.network.getOrderingLinks().runTicks(tickCount).sync();
  }

  private void waitForDatagramPath() {
    waitUntil(
        () -> {
          sender.send(receiver, Topic.EXCHANGE);
          return sender.network.getDatagramStatistics().datagramPeerCount() == 1;
        });
  }

  private void assertDelivered(byte[] message) {
    sender.send(receiver, Topic.EXCHANGE, message);
    waitUntil(
        () ->
            receiver.received.stream()
                .anyMatch(
                    next ->
                        next.sender().equals(sender.key)
                            && Arrays.equals(next.message(), message)));
  }

  private byte[] createBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    return bytes;
  }
}
