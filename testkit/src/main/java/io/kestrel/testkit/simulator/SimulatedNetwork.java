package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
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
 * keeps each connection's order, and reports a peer whose process has ended.
 */
final class SimulatedNetwork {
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

  Endpoint createEndpoint(Host host, Member member, SimulatedProcess process) {
    return new Endpoint(host, member, process);
  }

  /** One direction of a connection. */
  private static final class Channel {
    final long[] lastArrivalNanos = new long[2];
    boolean announced;
  }

  /** The network of one process. */
  final class Endpoint implements Network {
    private final Host host;
    private final Member member;
    private final SimulatedProcess process;
    private final Map<Endpoint, Channel> channels = new LinkedHashMap<>();
    private final Map<PublicKey, String> connectedAddresses = new HashMap<>();
    private final Set<PublicKey> failingDials = new HashSet<>();
    private @Nullable NetworkListener listener;

    private Endpoint(Host host, Member member, SimulatedProcess process) {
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
      for (Endpoint receiver : receivers) {
        if (receiver.member.identityKey().equals(peer) && !links.isCut(host, receiver.host)) {
          for (int copy = links.drawCopyCount(); copy > 0; copy--) {
            deliver(
                receiver,
                topic.isBulk(),
                () ->
                    backfillFaults.deliverMessage(
                        host,
                        topic,
                        message,
                        receiver.process,
                        () ->
                            receiver
                                .getListener()
                                .onMessage(member.identityKey(), topic, message)));
          }
        }
      }
    }

    @Override
    public void connectToSeed(String address) {
      for (Endpoint receiver : findEndpoints(address)) {
        if (!receiver.equals(this)
            && !links.isCut(host, receiver.host)
            && !links.isCut(receiver.host, host)) {
          deliver(receiver, false, () -> {});
        }
      }
    }

    /** Ends this process's connections. Peers notice at once only if {@code resetsConnections}. */
    void close(boolean resetsConnections) {
      findEndpoints(member.peerAddress()).removeIf(this::equals);
      for (Endpoint peer : List.copyOf(channels.keySet())) {
        if (resetsConnections && !links.isCut(host, peer.host)) {
          schedule(peer, false, () -> peer.getListener().onDisconnected(member.identityKey()));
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

    private void deliver(Endpoint receiver, boolean bulk, Runnable task) {
      announceTo(receiver);
      receiver.announceTo(this);
      schedule(receiver, bulk, task);
    }

    private void announceTo(Endpoint receiver) {
      Channel channel = channels.computeIfAbsent(receiver, _ -> new Channel());
      if (!channel.announced) {
        channel.announced = true;
        schedule(
            receiver,
            false,
            () -> {
              receiver.connectedAddresses.put(member.identityKey(), member.peerAddress());
              receiver.getListener().onConnected(member.identityKey());
            });
      }
    }

    private void schedule(Endpoint receiver, boolean bulk, Runnable task) {
      long[] lastArrivalNanos =
          channels.computeIfAbsent(receiver, _ -> new Channel()).lastArrivalNanos;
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
