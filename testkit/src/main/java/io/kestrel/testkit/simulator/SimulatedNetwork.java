package io.kestrel.testkit.simulator;

import io.kestrel.core.health.HostProbe.PacketCounts;
import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections between simulated replicas. Like the real transport, it dials lazily by address,
 * keeps each connection's order, sends live messages as datagrams on links with packet conditions,
 * and reports a peer whose process has ended.
 */
final class SimulatedNetwork {
  /** TCP and TLS 1.3. */
  static final int CONNECTION_ROUND_TRIP_COUNT = 2;

  private static final int DTLS_ROUND_TRIP_COUNT = 3;

  private final EventQueue events;
  private final LinkModel links;
  private final BackfillFaults backfillFaults = new BackfillFaults();

  /** Twins share an address. */
  private final Map<String, List<Endpoint>> endpointsByAddress = new HashMap<>();

  SimulatedNetwork(EventQueue events, LinkModel links) {
    this.events = events;
    this.links = links;
  }

  BackfillFaults getBackfillFaults() {
    return backfillFaults;
  }

  Endpoint createEndpoint(
      Host host, Member member, SimulatedProcess process, Diagnostics diagnostics) {
    return new Endpoint(host, member, process, diagnostics);
  }

  /** One direction of a connection. */
  private static final class Channel {
    final long[] lastArrivalNanos = new long[2];
    final Map<Boolean, SimulatedStream> streamsByBulk = new HashMap<>();
    boolean announced;
    long connectedNanos;
    @Nullable SimulatedDatagramSession datagrams;
  }

  /** The network of one process. */
  final class Endpoint implements Network {
    private final Host host;
    private final Member member;
    private final SimulatedProcess process;
    private final SimulatedDatagramSession.End sessionEnd;
    private final Map<Endpoint, Channel> channels = new LinkedHashMap<>();
    private final Map<PublicKey, String> connectedAddresses = new HashMap<>();
    private final Set<PublicKey> failingDials = new HashSet<>();
    private @Nullable NetworkListener listener;

    private Endpoint(Host host, Member member, SimulatedProcess process, Diagnostics diagnostics) {
      this.sessionEnd = new SimulatedDatagramSession.End(host, process, diagnostics);
      this.host = host;
      this.member = member;
      this.process = process;
    }

    @Override
    public void start(NetworkListener listener) {
      this.listener = listener;
      endpointsByAddress.computeIfAbsent(member.peerAddress(), _ -> new ArrayList<>()).add(this);
    }

    @Override
    public void send(PublicKey peer, Topic topic, byte[] message) {
      InvariantViolation.check(
          message.length <= MAX_MESSAGE_BYTES,
          "topic=%s message has %d bytes",
          topic,
          message.length);
      String address = connectedAddresses.get(peer);
      List<Endpoint> receivers =
          findEndpoints(address == null ? getListener().findAddress(peer) : address);
      if (receivers.isEmpty() && failingDials.add(peer)) {
        process.schedule(TimeUnit.MILLISECONDS.toNanos(100), () -> reportFailedDial(peer));
      }
      DeliveryMode mode = getListener().selectDeliveryMode(peer, topic, message);
      for (Endpoint receiver : receivers) {
        if (!receiver.member.identityKey().equals(peer)) {
          continue;
        }
        Channel channel = channels.get(receiver);
        if (mode == DeliveryMode.ORDERED
            || channel == null
            || !links.hasPacketConditions(host, receiver.host)) {
          sendOnConnection(receiver, topic, message);
        } else {
          getDatagramSession(receiver, channel).send(topic, message, mode);
        }
      }
    }

    @Override
    public void connectToSeed(String address) {
      for (Endpoint receiver : findEndpoints(address)) {
        if (!receiver.equals(this)
            && !links.isCut(host, receiver.host)
            && !links.isCut(receiver.host, host)) {
          deliver(receiver, false, 0, () -> {});
        }
      }
    }

    PacketCounts takePacketCounts(PublicKey peer) {
      return channels.keySet().stream()
          .filter(other -> other.member.identityKey().equals(peer))
          .findFirst()
          .map(other -> links.getHostLoss().takeCounts(host.name(), other.host.name()))
          .orElse(PacketCounts.ZERO);
    }

    /** Ends this process's connections. Peers notice at once only if {@code resetsConnections}. */
    void close(boolean resetsConnections) {
      findEndpoints(member.peerAddress()).removeIf(this::equals);
      for (Endpoint peer : List.copyOf(channels.keySet())) {
        if (resetsConnections && !links.isCut(host, peer.host)) {
          schedule(peer, false, 0, () -> peer.getListener().onDisconnected(member.identityKey()));
        }
        peer.channels.remove(this);
      }
    }

    private void reportFailedDial(PublicKey peer) {
      failingDials.remove(peer);
      if (channels.keySet().stream().noneMatch(other -> other.member.identityKey().equals(peer))) {
        getListener().onDisconnected(peer);
      }
    }

    private void sendOnConnection(Endpoint receiver, Topic topic, byte[] message) {
      if (!links.isCut(host, receiver.host) && receiver.process.isAlive()) {
        Runnable onArrival =
            () -> receiver.getListener().onMessage(member.identityKey(), topic, message);
        for (int copy = links.drawCopyCount(); copy > 0; copy--) {
          deliver(
              receiver,
              topic.isBulk(),
              message.length,
              () ->
                  backfillFaults.deliverMessage(host, topic, message, receiver.process, onArrival));
        }
      }
    }

    private SimulatedDatagramSession getDatagramSession(Endpoint receiver, Channel channel) {
      if (channel.datagrams == null) {
        channel.datagrams =
            new SimulatedDatagramSession(
                events,
                links,
                sessionEnd,
                receiver.sessionEnd,
                (topic, message) ->
                    receiver.getListener().onMessage(member.identityKey(), topic, message),
                (topic, message) -> sendOnConnection(receiver, topic, message));
        long connectingNanos = Math.max(0, channel.connectedNanos - events.getNowNanos());
        process.schedule(
            connectingNanos + drawHandshakeNanos(receiver, DTLS_ROUND_TRIP_COUNT),
            channel.datagrams::completeHandshake);
      }
      return channel.datagrams;
    }

    private long drawHandshakeNanos(Endpoint receiver, int roundTripCount) {
      return links.hasPacketConditions(host, receiver.host)
          ? 2L * roundTripCount * links.drawDelayNanos(host, receiver.host)
          : 0;
    }

    private void deliver(Endpoint receiver, boolean bulk, int sizeBytes, Runnable task) {
      announceTo(receiver);
      receiver.announceTo(this);
      schedule(receiver, bulk, sizeBytes, task);
    }

    private void announceTo(Endpoint receiver) {
      Channel channel = channels.computeIfAbsent(receiver, _ -> new Channel());
      if (!channel.announced) {
        channel.announced = true;
        channel.connectedNanos =
            events.getNowNanos() + drawHandshakeNanos(receiver, CONNECTION_ROUND_TRIP_COUNT);
        schedule(
            receiver,
            false,
            0,
            () -> {
              receiver.connectedAddresses.put(member.identityKey(), member.peerAddress());
              receiver.getListener().onConnected(member.identityKey());
            });
      }
    }

    private void schedule(Endpoint receiver, boolean bulk, int sizeBytes, Runnable task) {
      Channel channel = channels.computeIfAbsent(receiver, _ -> new Channel());
      if (links.hasPacketConditions(host, receiver.host)) {
        long setupNanos = channel.connectedNanos - events.getNowNanos();
        channel
            .streamsByBulk
            .computeIfAbsent(
                bulk, _ -> new SimulatedStream(events, links, host, receiver.host, setupNanos))
            .send(sizeBytes, () -> receiver.process.runTask(task));
        return;
      }
      long[] lastArrivalNanos = channel.lastArrivalNanos;
      int lane = bulk ? 1 : 0;
      long nowNanos = events.getNowNanos();
      lastArrivalNanos[lane] =
          Math.max(
              Math.max(lastArrivalNanos[0], lastArrivalNanos[lane]),
              nowNanos + links.drawDelayNanos(host, receiver.host));
      events.schedule(lastArrivalNanos[lane] - nowNanos, () -> receiver.process.runTask(task));
    }

    private List<Endpoint> findEndpoints(@Nullable String address) {
      return address == null
          ? List.of()
          : endpointsByAddress.computeIfAbsent(address, _ -> new ArrayList<>());
    }

    private NetworkListener getListener() {
      return Objects.requireNonNull(listener);
    }
  }
}
