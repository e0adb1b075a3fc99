package io.kestrel.server.transport;

import static io.kestrel.server.Await.takeNext;
import static io.kestrel.server.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.transport.TestPeer.Received;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.platform.commons.support.ReflectionSupport;

class NettyNetworkTest {
  private static final SigningContext SIGNING = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);
  private static final int NEVER = Integer.MAX_VALUE;

  private final Random random = new Random(1);
  private final List<TestPeer> peers = new ArrayList<>();
  private TransportLimits limits = createLimits(NEVER, NEVER);

  @AfterEach
  void closePeers() {
    peers.forEach(TestPeer::close);
  }

  @ParameterizedTest
  @EnumSource(names = {"AGREEMENT", "BULK_SYNC"})
  void deliversMessagesOfAllSizesInOrder(Topic topic) throws Exception {
    TestPeer sender = startPeer();
    TestPeer receiver = startPeerKnownTo(sender);
    receiver.addAddressOf(sender);
    List<byte[]> messages =
        IntStream.of(0, 1, 131_063, 0, Network.MAX_MESSAGE_BYTES, 3, 16_384, 200)
            .mapToObj(this::createMessage)
            .toList();

    messages.forEach(message -> sender.send(receiver, topic, message));

    for (byte[] expected : messages) {
      Received actual = takeNext(receiver.received);
      assertThat(actual.sender()).isEqualTo(sender.key);
      assertThat(actual.topic()).isEqualTo(topic);
      assertThat(actual.message()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SYNC", "BULK_SYNC"})
  void repliesToUnknownPeerOverItsConnection(Topic topic) throws Exception {
    TestPeer joiner = startPeer();
    TestPeer seed = startPeer();
    joiner.thread.execute(() -> joiner.network.connectToSeed(seed.getAddress()));
    assertThat(takeNext(joiner.connected)).isEqualTo(seed.key);

    joiner.send(seed, topic, (byte) 1);
    assertThat(takeNext(seed.received).sender()).isEqualTo(joiner.key);
    seed.send(joiner, topic, new byte[1 << 20]);

    assertThat(takeNext(joiner.received).message()).hasSize(1 << 20);
  }

  @Test
  void readsSeveralBuffersOfABacklogInOneIterationOfTheEventLoop() throws Exception {
    TestPeer sender = startPeer();
    TestPeer receiver = startConnectedPeer(sender);
    int messageCount = 56;

    // An attempt fails if the kernel delays a part of the backlog.
    waitUntil(() -> countMessagesOfFirstIteration(sender, receiver, messageCount) == messageCount);
  }

  /** Sends messages of 1 KiB while the receiver's event loop is blocked, and waits for all. */
  private static int countMessagesOfFirstIteration(
      TestPeer sender, TestPeer receiver, int messageCount) {
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> sent = new CompletableFuture<>();
    CompletableFuture<Integer> firstCount = new CompletableFuture<>();
    receiver.received.clear();
    receiver.messageListener =
        () -> receiver.thread.execute(() -> firstCount.complete(receiver.received.size()));
    receiver.thread.execute(
        () -> {
          blocked.complete(null);
          sent.join();
        });
    blocked.join();
    for (int count = 0; count < messageCount; count++) {
      sender.send(receiver, Topic.AGREEMENT, new byte[1 << 10]);
    }
    // The flush follows the last send.
    sender.thread.execute(() -> sender.thread.execute(() -> sent.complete(null)));
    waitUntil(() -> receiver.received.size() == messageCount);
    receiver.thread.submitQuery(() -> true).join();
    return firstCount.join();
  }

  @Test
  void losesNoMessageWhenBothEndsDialAtOnce() throws Exception {
    TestPeer first = startPeer();
    TestPeer second = startPeerKnownTo(first);
    second.addAddressOf(first);

    for (int round = 0; round < 200; round++) {
      first.send(second, Topic.AGREEMENT, (byte) round);
      second.send(first, Topic.AGREEMENT, (byte) round);
      assertThat(takeNext(first.received).message()).containsExactly((byte) round);
      assertThat(takeNext(second.received).message()).containsExactly((byte) round);
    }

    assertThat(first.connected).containsExactly(second.key);
    assertThat(first.disconnected).isEmpty();
  }

  @Test
  void reportsClosedConnectionAndReconnectsAfterRestart() throws Exception {
    TestPeer sender = startPeer();
    TestPeer receiver = startConnectedPeer(sender);

    receiver.close();
    assertThat(takeNext(sender.disconnected)).isEqualTo(receiver.key);
    sender.send(receiver, Topic.AGREEMENT);
    assertThat(sender.diagnostics.awaitEvent("peer_dial_failed")).contains("Connection refused");
    TestPeer restarted = startPeer(SIGNING, receiver.privateKey, receiver.port);
    sender.thread.execute(
        () ->
            sender.thread.schedulePeriodically(5_000_000, () -> sender.send(receiver, Topic.SYNC)));

    assertThat(takeNext(restarted.received).sender()).isEqualTo(sender.key);
  }

  @Test
  void refusesReplicaWithAnotherIdentityKey() throws Exception {
    TestPeer sender = startPeer();
    TestPeer expected = startPeer();
    TestPeer actual = startPeer();
    sender.addresses.put(expected.key, actual.getAddress());

    sender.send(expected, Topic.AGREEMENT, (byte) 1);

    assertThat(sender.diagnostics.awaitEvent("peer_dial_failed"))
        .contains("identityKey=" + actual.key, "expected identityKey=" + expected.key);
    assertThat(takeNext(sender.disconnected)).isEqualTo(expected.key);
    assertThat(actual.received).isEmpty();
  }

  @Test
  void refusesReplicaOfAnotherNetwork() throws Exception {
    Hash otherNetworkId = Hash.compute(Domain.GENESIS, new byte[1]);
    TestPeer sender = startPeer();
    TestPeer receiver =
        startPeer(
            new SigningContext(Ed25519.INSTANCE, otherNetworkId), PrivateKey.generate(random), 0);
    sender.addAddressOf(receiver);

    sender.send(receiver, Topic.AGREEMENT, (byte) 1);

    assertThat(sender.diagnostics.awaitEvent("peer_dial_failed"))
        .contains("networkId=" + otherNetworkId, "expected networkId=" + Hash.ZERO);
    receiver.diagnostics.awaitEvent("peer_handshake_failed");
    assertThat(receiver.connected).isEmpty();
  }

  @Test
  void reportsADialedPeerWithAnotherProtocolUntilItIsUpgraded() throws Exception {
    TestPeer dialer = startPeer();
    PrivateKey privateKey = PrivateKey.generate(random);
    TlsContexts tls = new TlsContexts(SIGNING, privateKey);
    PublicKey key = tls.getIdentityKey();
    SslContext otherProtocol = tls.createApiContext();
    ChannelFactory<ServerChannel> channelFactory = EventLoops::createServerSocketChannel;
    Channel listener =
        new ServerBootstrap()
            .group(dialer.loops.getBackgroundLoop())
            .channelFactory(channelFactory)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(otherProtocol.newHandler(channel.alloc()));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    dialer.addresses.put(
        key, "localhost:" + ((InetSocketAddress) listener.localAddress()).getPort());

    dialer.thread.execute(() -> dialer.network.send(key, Topic.AGREEMENT, new byte[1]));

    assertThat(dialer.diagnostics.awaitEvent("peer_dial_failed")).contains("protocol mismatch");
    waitUntil(() -> dialer.network.getMismatchedPeers().contains(key));

    TestPeer upgraded = startPeer(SIGNING, privateKey, 0);
    upgraded.addAddressOf(dialer);
    upgraded.send(dialer, Topic.AGREEMENT);
    takeNext(dialer.received);
    assertThat(dialer.network.getMismatchedPeers()).isEmpty();
  }

  @Test
  void refusesAnotherProtocolVersion() throws Exception {
    TestPeer receiver = startPeer();

    Channel channel = writeRawBytes(startPeer(), receiver, "kestrel-ordering/3", new byte[4]);

    assertThat(receiver.diagnostics.awaitEvent("peer_handshake_failed"))
        .contains("protocol mismatch", "version=4", "0.6.0");
    waitUntil(() -> !channel.isOpen());
  }

  @Test
  void refusesPlaintextAndKeepsServing() throws Exception {
    TestPeer receiver = startPeer();

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
      socket.getOutputStream().write(new byte[100]);
      receiver.diagnostics.awaitEvent("peer_handshake_failed");
    }

    TestPeer sender = startConnectedPeer(receiver);
    assertThat(receiver.connected).containsExactly(sender.key);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | 0x00500001 | messageBytes=5242881, expected at most 5242880
          false | 0x00000401 | messageBytes=1025, expected at most 1024
          true  | 0x7f000000 | topic=127, expected a topic of kestrel-ordering/4
          true  | 0x06000001 | topic=6, expected a topic of kestrel-ordering/4
          """)
  void closesConnectionOnInvalidFrame(boolean isKnownPeer, int header, String expectedError)
      throws Exception {
    TestPeer receiver = startPeer();
    TestPeer sender = isKnownPeer ? startPeerKnownTo(receiver) : startPeer();
    byte[] frame = ByteBuffer.allocate(8).putInt(header).array();

    Channel channel = writeRawBytes(sender, receiver, "kestrel-ordering/4", frame);

    assertThat(receiver.diagnostics.awaitEvent("peer_frame_invalid")).contains(expectedError);
    waitUntil(() -> !channel.isOpen());
    assertThat(receiver.received).isEmpty();
    assertThat(receiver.thread.getTermination()).isNotDone();
  }

  @Test
  void dropsMessagesForSlowReceiverWithoutDelayingOthers() throws Exception {
    TestPeer sender = startPeer();
    TestPeer slowReceiver = startConnectedPeer(sender);
    TestPeer fastReceiver = startConnectedPeer(sender);
    byte[] message = createMessage(1 << 20);
    CompletableFuture<Void> resume = new CompletableFuture<>();
    slowReceiver.thread.execute(resume::join);

    for (int count = 0; count < 100; count++) {
      sender.send(slowReceiver, Topic.EXCHANGE, message);
    }
    sender.send(fastReceiver, Topic.EXCHANGE, message);

    assertThat(takeNext(fastReceiver.received).message()).isEqualTo(message);
    assertThat(sender.diagnostics.hasEvent("peer_send_queue_full")).isTrue();
    // The size is that of the last tick, which may have counted the fast receiver's message too.
    awaitNextTick(sender);
    waitUntil(() -> sender.network.getQueuedBytes() > 0);
    assertThat(sender.network.getQueuedBytes()).isLessThanOrEqualTo(limits.maxQueuedBytes());
    resume.complete(null);
    waitUntil(() -> sender.network.getQueuedBytes() == 0);
    sender.send(slowReceiver, Topic.SYNC);
    waitUntil(() -> slowReceiver.received.stream().anyMatch(next -> next.topic() == Topic.SYNC));
    assertThat(slowReceiver.received)
        .filteredOn(next -> next.topic() == Topic.EXCHANGE)
        .hasSizeBetween(1, 99)
        .allSatisfy(next -> assertThat(next.message()).isEqualTo(message));
  }

  @Test
  void closesConnectionToSilentPeer() throws Exception {
    limits = createLimits(50, NEVER);
    TestPeer sender = startPeer();
    TestPeer receiver = startConnectedPeer(sender);
    CompletableFuture<Void> resume = new CompletableFuture<>();

    receiver.thread.execute(resume::join);

    assertThat(takeNext(sender.disconnected)).isEqualTo(receiver.key);
    resume.complete(null);
  }

  @Test
  void closesIdleConnectionDespiteKeepalives() throws Exception {
    limits = createLimits(NEVER, 100);
    TestPeer sender = startPeer();
    TestPeer receiver = startConnectedPeer(sender);

    assertThat(takeNext(sender.disconnected)).isEqualTo(receiver.key);
    assertThat(receiver.received).isEmpty();
  }

  @Test
  void evictsOldestUnknownPeer() throws Exception {
    TestPeer receiver = startPeer();
    List<TestPeer> senders = List.of(startPeer(), startPeer(), startPeer());

    for (TestPeer sender : senders) {
      sender.addAddressOf(receiver);
      sender.send(receiver, Topic.SYNC);
      takeNext(receiver.received);
    }

    assertThat(takeNext(receiver.disconnected)).isEqualTo(senders.getFirst().key);
    assertThat(receiver.disconnected).isEmpty();
  }

  @Test
  void limitsMessagesOfUnknownPeersButNotOfKnownOnes() throws Exception {
    limits = new TransportLimits(NEVER, 2, NEVER, NEVER, 8 << 20, 2, 1024);
    TestPeer receiver = startPeer();
    TestPeer knownSender = startConnectedPeer(receiver);
    int messageCount = 2 * UnknownPeerThrottle.MAX_MESSAGES_PER_TICK;
    byte[] emptyFrames = new byte[messageCount * FrameFormat.HEADER_BYTES];

    writeRawBytes(startPeer(), receiver, "kestrel-ordering/4", emptyFrames);
    receiver.diagnostics.awaitEvent("unknown_peer_throttled");
    for (int count = 0; count < messageCount; count++) {
      knownSender.send(receiver, Topic.SYNC);
    }

    waitUntil(
        () ->
            receiver.received.stream().filter(next -> next.topic() == Topic.SYNC).count()
                == messageCount);
    assertThat(receiver.received).hasSize(messageCount + UnknownPeerThrottle.MAX_MESSAGES_PER_TICK);
  }

  @Test
  void boundsTheDatagramMessagesThatWaitForTheReplicaThread() throws Exception {
    TestPeer receiver = startPeer();
    Method onMessage =
        NettyNetwork.class.getDeclaredMethod(
            "onDatagramMessage", PublicKey.class, Topic.class, byte[].class);
    byte[] message = new byte[1_000_000];

    // No message is delivered until this task ends.
    receiver
        .thread
        .submitQuery(
            () -> {
              for (int count = 0; count < 20; count++) {
                ReflectionSupport.invokeMethod(
                    onMessage, receiver.network, receiver.key, Topic.EXCHANGE, message);
              }
              return true;
            })
        .join();

    assertThat(receiver.thread.submitQuery(receiver.received::size).join()).isEqualTo(8);
  }

  @Test
  void queuesLittleForAnUnknownPeerThatDoesNotRead() throws Exception {
    limits = createLimits(NEVER, NEVER);
    TestPeer sender = startPeer();

    fillSendQueue(sender, startPeer());

    waitUntil(() -> sender.network.getQueuedBytes() > 0);
    assertThat(sender.network.getQueuedBytes()).isLessThan(2 << 20);
  }

  @Test
  void disconnectsAPeerWhenAllQueuesTogetherExceedTheirLimit() throws Exception {
    limits = createLimits(NEVER, NEVER);
    TestPeer sender = startPeer();

    for (int count = 0; count < 4; count++) {
      assertThat(sender.disconnected).isEmpty();
      fillSendQueue(sender, startPeerKnownTo(sender));
    }

    takeNext(sender.disconnected);
    waitUntil(() -> sender.network.getQueuedBytes() <= 3L * limits.maxQueuedBytes());
  }

  /** Sends more than the queue and the sockets hold, on a connection that is not read. */
  private static void fillSendQueue(TestPeer replica, TestPeer stalledPeer) throws Exception {
    writeRawBytes(stalledPeer, replica, "kestrel-ordering/4", new byte[FrameFormat.HEADER_BYTES])
        .config()
        .setAutoRead(false);
    takeNext(replica.connected);
    for (int count = 0; count < 256; count++) {
      replica.send(stalledPeer, Topic.SYNC, new byte[256 << 10]);
      // Waits for the flush, which follows the send.
      replica.thread.submitQuery(() -> true).join();
    }
  }

  @Test
  void resumesThrottledUnknownPeerInLaterTick() throws Exception {
    TestPeer receiver = startPeer();
    Channel channel = writeRawBytes(startPeer(), receiver, "kestrel-ordering/4", new byte[1 << 16]);
    receiver.diagnostics.awaitEvent("unknown_peer_throttled");
    byte[] frame = ByteBuffer.allocate(4).putInt(FrameFormat.encodeHeader(Topic.SYNC, 0)).array();

    waitUntil(
        () -> {
          var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(frame));
          return receiver.received.stream().anyMatch(next -> next.topic() == Topic.SYNC);
        });
  }

  /** An event loop runs its timers in the order of their deadlines. */
  private void awaitNextTick(TestPeer peer) throws InterruptedException {
    peer.loops
        .getReplicaLoop()
        .schedule(() -> {}, 2L * limits.tickMillis(), TimeUnit.MILLISECONDS)
        .sync();
  }

  private static TransportLimits createLimits(int readTimeoutTicks, int idleTimeoutTicks) {
    return new TransportLimits(10, 2, readTimeoutTicks, idleTimeoutTicks, 8 << 20, 2, 1024);
  }

  private byte[] createMessage(int sizeBytes) {
    byte[] message = new byte[sizeBytes];
    random.nextBytes(message);
    return message;
  }

  private TestPeer startPeer() throws IOException {
    return startPeer(SIGNING, PrivateKey.generate(random), 0);
  }

  private TestPeer startPeer(SigningContext signing, PrivateKey key, int port) throws IOException {
    peers.add(new TestPeer(signing, key, port, limits));
    return peers.getLast();
  }

  private TestPeer startPeerKnownTo(TestPeer other) throws IOException {
    TestPeer peer = startPeer();
    other.addAddressOf(peer);
    return peer;
  }

  private TestPeer startConnectedPeer(TestPeer dialer) throws Exception {
    TestPeer peer = startPeerKnownTo(dialer);
    peer.addAddressOf(dialer);
    dialer.send(peer, Topic.AGREEMENT);
    takeNext(peer.received);
    return peer;
  }

  /** Connects with the identity of {@code sender}, and writes {@code bytes} without framing. */
  private static Channel writeRawBytes(
      TestPeer sender, TestPeer receiver, String protocolName, byte[] bytes) throws Exception {
    SslContext tls = new TlsContexts(SIGNING, sender.privateKey).createDialerContext(protocolName);
    Channel channel = EventLoops.createSocketChannel();
    channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    sender.loops.getBackgroundLoop().register(channel).sync();
    channel.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), receiver.port)).sync();
    channel.writeAndFlush(Unpooled.wrappedBuffer(bytes)).await();
    return channel;
  }
}
