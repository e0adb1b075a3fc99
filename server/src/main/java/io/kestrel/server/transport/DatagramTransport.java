package io.kestrel.server.transport;

import io.kestrel.core.runtime.Backoff;
import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.datagram.DatagramReceiver;
import io.kestrel.server.datagram.DatagramSender;
import io.kestrel.server.datagram.PathType;
import io.kestrel.server.runtime.ReplicaThread;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.Epoll;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Carries live messages between regions as datagrams, on an event loop of its own, so that neither
 * encryption nor a flood delays ordering. Each direction between two peers has one {@link
 * DtlsSession}, whose client is the sender. Datagrams go only to a peer's registered address, never
 * to the source of a datagram, so the port reflects nothing. If a new session gets no answer, UDP
 * is blocked, and a {@link Tunnel} takes its place.
 */
final class DatagramTransport implements DtlsHandshaker.Listener {
  /** Longer than the six round trips of connecting, both handshakes and the first probe. */
  private static final long MIN_HANDSHAKE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long MAX_HANDSHAKE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(32);
  private static final int MAX_FLIGHTS_PER_SECOND = 4;

  /** Receives messages on any thread. */
  interface MessageSink {
    void accept(PublicKey peer, Topic topic, byte[] message);
  }

  private record Route(PublicKey peer, DtlsSession session, Consumer<byte[]> packetHandler) {}

  private final class PeerState {
    final Backoff handshakeBackoff =
        new Backoff(MIN_HANDSHAKE_INTERVAL_NANOS, MAX_HANDSHAKE_INTERVAL_NANOS);
    final TokenBucket flightBudget =
        new TokenBucket(thread, MAX_FLIGHTS_PER_SECOND, MIN_HANDSHAKE_INTERVAL_NANOS);
    String address = "";
    @Nullable DatagramSender sender;
    @Nullable DatagramReceiver receiver;
    @Nullable DtlsSession outbound;
    @Nullable DtlsSession inbound;
    int idleTicks;

    /** Until when a handshake that has been answered, or the first probe after it, may complete. */
    long handshakeDeadlineNanos = Long.MIN_VALUE;

    long lastSendTick = Long.MIN_VALUE;
  }

  private final ReplicaThread thread;
  private final Connector connector;
  private final TransportLimits limits;
  private final Diagnostics diagnostics;
  private final MessageSink connectionSink;
  private final MessageSink receivedSink;
  private final DatagramPort port;
  private final DtlsHandshaker handshaker;
  private final TunnelTable tunnels;
  private final Map<PublicKey, PeerState> peers = new HashMap<>();
  private final Map<Long, Route> routesBySessionId = new HashMap<>();
  private long tickCount;

  private volatile DatagramStatistics statistics = new DatagramStatistics(0, 0, Map.of(), Map.of());

  /**
   * Creates the transport. An unexpected exception on its loop goes to {@code onFailure}.
   *
   * @param connectionSink sends a message on the peer's TLS connection
   */
  DatagramTransport(
      EventLoop loop,
      TlsContexts tls,
      Connector connector,
      TransportLimits limits,
      Diagnostics diagnostics,
      MessageSink connectionSink,
      MessageSink receivedSink,
      Consumer<Throwable> onFailure) {
    this.thread = new ReplicaThread(loop);
    this.connector = connector;
    this.limits = limits;
    this.diagnostics = diagnostics;
    this.connectionSink = connectionSink;
    KnownPeerThrottle throttle = new KnownPeerThrottle(thread, diagnostics);
    this.receivedSink =
        (peer, topic, message) -> {
          if (throttle.tryAdmitMessage(peer, message.length)) {
            receivedSink.accept(peer, topic, message);
          }
        };
    this.port =
        new DatagramPort(
            (IoEventLoop) loop,
            Epoll.isAvailable() ? EpollUdpSocket::new : NioUdpSocket::new,
            diagnostics,
            datagram -> thread.dispatch(() -> onDatagram(datagram)));
    this.handshaker = new DtlsHandshaker(tls, diagnostics, this);
    this.tunnels =
        new TunnelTable(loop, thread, connector, diagnostics, connectionSink, this.receivedSink);
    var _ = thread.getTermination().whenComplete((_, failure) -> onFailure.accept(failure));
  }

  /** Binds {@code address}. If that fails, the messages take tunnels. */
  void bind(InetSocketAddress address) {
    port.bind(address);
    thread.schedulePeriodically(TimeUnit.MILLISECONDS.toNanos(limits.tickMillis()), this::onTick);
  }

  /** Returns the state at the last tick. Thread-safe. */
  DatagramStatistics getStatistics() {
    return statistics;
  }

  /** Returns the size of all sent IP packets. Thread-safe. */
  long getSentBytes() {
    return port.getSentBytes();
  }

  /** Sends {@code message} as datagrams if they reach {@code peer}. Thread-safe. */
  void send(PublicKey peer, String address, Topic topic, byte[] message, DeliveryMode mode) {
    thread.execute(
        () -> {
          PeerState state = getPeerState(peer, address);
          state.lastSendTick = tickCount;
          if (state.sender == null) {
            sendFallback(peer, topic, message, mode);
          } else {
            state.sender.send(topic, message, mode);
            if (state.sender.isPathBlocked()) {
              tunnels.openTunnel(peer, address);
            }
          }
          renewSessionIfNeeded(peer, state);
        });
  }

  /** See {@link TunnelTable#acceptConnection}. */
  void acceptConnection(Connection connection, boolean knownPeer) {
    tunnels.acceptConnection(connection, knownPeer);
  }

  /** Handles a flight that arrived on the connection of a known replica. Thread-safe. */
  void onFlight(PublicKey peer, String address, HandshakeFlight flight) {
    thread.execute(
        () -> {
          PeerState state = getPeerState(peer, address);
          if (state.flightBudget.tryAcquire()) {
            if (!flight.fromClient()) {
              state.handshakeDeadlineNanos =
                  thread.getMonotonicNanos() + MIN_HANDSHAKE_INTERVAL_NANOS;
            }
            handshaker.onFlight(peer, flight);
          }
        });
  }

  @Override
  public void sendFlight(PublicKey peer, HandshakeFlight flight) {
    connectionSink.accept(peer, Topic.TRANSPORT, flight.toBytes());
  }

  @Override
  public void onEstablished(PublicKey peer, boolean isClient, DtlsSession session) {
    thread.execute(
        () -> {
          PeerState state = peers.get(peer);
          if (state != null) {
            connector.resolveAddress(
                state.address,
                destination ->
                    thread.execute(() -> installSession(peer, isClient, session, destination)),
                error ->
                    diagnostics.recordRejection(
                        "datagram_handshake_failed", "peer=%s: %s", peer, error));
          }
        });
  }

  private PeerState getPeerState(PublicKey peer, String address) {
    PeerState state = peers.computeIfAbsent(peer, _ -> new PeerState());
    state.address = address;
    state.idleTicks = 0;
    return state;
  }

  /** A path may also fail because the peer has restarted, and so has lost the session. */
  private void renewSessionIfNeeded(PublicKey peer, PeerState state) {
    long nowNanos = thread.getMonotonicNanos();
    if (state.sender != null
        && state.sender.isPathConfirmed()
        && state.outbound != null
        && state.outbound.getRecordCount() < limits.maxRecordsPerKey()) {
      state.handshakeBackoff.reset();
    } else if (nowNanos >= state.handshakeDeadlineNanos
        && state.handshakeBackoff.isRetryDue(nowNanos)) {
      state.handshakeBackoff.recordFailure(nowNanos);
      handshaker.startHandshake(peer);
    }
  }

  private void installSession(
      PublicKey peer, boolean isClient, DtlsSession session, InetSocketAddress destination) {
    PeerState state = peers.get(peer);
    if (state == null || routesBySessionId.containsKey(session.getId())) {
      return;
    }
    Consumer<byte[]> packetSink = packet -> sendPacket(session, packet, destination);
    Consumer<byte[]> packetHandler;
    removeRoute(isClient ? state.outbound : state.inbound);
    if (isClient) {
      if (state.sender != null) {
        state.sender.abandonPath();
      }
      diagnostics.countEvent("datagram_session_started");
      state.outbound = session;
      state.sender =
          new DatagramSender(
              PathType.UDP,
              thread,
              diagnostics,
              packetSink::accept,
              (topic, message, mode) -> sendFallback(peer, topic, message, mode));
      state.sender.probePath();
      packetHandler = state.sender::onPacket;
    } else {
      state.inbound = session;
      BiConsumer<Topic, byte[]> messageSink =
          (topic, message) -> {
            state.idleTicks = 0;
            receivedSink.accept(peer, topic, message);
          };
      state.receiver =
          new DatagramReceiver(PathType.UDP, thread, diagnostics, packetSink, messageSink);
      packetHandler = state.receiver::onPacket;
    }
    routesBySessionId.put(session.getId(), new Route(peer, session, packetHandler));
  }

  private void removeRoute(@Nullable DtlsSession session) {
    if (session != null) {
      routesBySessionId.remove(session.getId());
    }
  }

  private void sendFallback(PublicKey peer, Topic topic, byte[] message, DeliveryMode mode) {
    diagnostics.countEvent("datagram_fallback_message");
    tunnels.sendMessage(peer, topic, message, mode);
  }

  private void sendPacket(DtlsSession session, byte[] packet, InetSocketAddress destination) {
    try {
      port.sendDatagram(session.encryptPacket(packet), destination);
    } catch (SSLException exception) {
      diagnostics.recordRejection(
          "datagram_socket_error", "destination=%s: %s", destination, exception);
    }
  }

  /** A datagram without the random ID of a session costs one look-up. */
  private void onDatagram(byte[] datagram) {
    Route route =
        datagram.length < Long.BYTES
            ? null
            : routesBySessionId.get(ByteBuffer.wrap(datagram).getLong());
    if (route == null) {
      diagnostics.countEvent("datagram_unauthenticated");
      return;
    }
    try {
      byte[] packet = route.session().decryptDatagram(datagram);
      if (packet == null) {
        diagnostics.countEvent("datagram_unauthenticated");
      } else {
        route.packetHandler().accept(packet);
      }
    } catch (SSLException | DecodeException exception) {
      diagnostics.recordRejection("datagram_invalid", "peer=%s: %s", route.peer(), exception);
    }
  }

  private void onTick() {
    tickCount++;
    tunnels.onTick(limits);
    DatagramReceiver.enforceFragmentLimit(
        Stream.concat(
                tunnels.streamReceivers(),
                peers.values().stream().flatMap(state -> Stream.ofNullable(state.receiver)))
            .toList());
    int datagramCount = 0;
    int fallbackCount = 0;
    Map<String, Double> roundTripSeconds = new TreeMap<>();
    Map<String, Double> lossRates = new TreeMap<>();
    for (var iterator = peers.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<PublicKey, PeerState> entry = iterator.next();
      PeerState state = entry.getValue();
      boolean sending = state.lastSendTick >= tickCount - limits.readTimeoutTicks();
      if (++state.idleTicks >= limits.idleTimeoutTicks()) {
        removeRoute(state.inbound);
        removeRoute(state.outbound);
        tunnels.closeTunnel(entry.getKey());
        iterator.remove();
      } else if (sending && state.sender != null && state.sender.isPathConfirmed()) {
        tunnels.closeTunnel(entry.getKey());
        datagramCount++;
        roundTripSeconds.put(state.address, state.sender.getRoundTripNanos() / 1e9);
        lossRates.put(state.address, state.sender.getLossRate());
      } else if (sending) {
        fallbackCount++;
        tunnels
            .findRoundTripNanos(entry.getKey())
            .ifPresent(nanos -> roundTripSeconds.put(state.address, nanos / 1e9));
      }
    }
    statistics = new DatagramStatistics(datagramCount, fallbackCount, roundTripSeconds, lossRates);
  }
}
