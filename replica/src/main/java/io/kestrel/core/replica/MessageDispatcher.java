package io.kestrel.core.replica;

import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes each network event to the component that owns it, on its stage, and contains invalid
 * input.
 */
final class MessageDispatcher implements NetworkListener {
  private static final long MAX_DATAGRAM_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_PENDING_CHARGE_COUNT = 4_096;

  private final PeerDirectory directory;
  private final LeaderLocator leaderLocator;
  private final VerificationBudgets budgets;
  private final Diagnostics diagnostics;
  private final Map<Topic, Route> routes = new EnumMap<>(Topic.class);
  private final Map<StageId, PeerMessageRelay> relays = new EnumMap<>(StageId.class);
  private final Map<StageId, StagePort<MessageDispatcher>> chargePorts =
      new EnumMap<>(StageId.class);
  private final List<Consumer<PublicKey>> connectionHandlers = new ArrayList<>();
  private final List<Consumer<PublicKey>> disconnectionHandlers = new ArrayList<>();

  /** Who may send on a topic. */
  enum Senders {
    OWN_CLUSTER,
    KNOWN_PEERS,
    ANYONE
  }

  private record Route(StageId stage, Senders senders, BiConsumer<PublicKey, byte[]> handler) {}

  MessageDispatcher(
      PeerDirectory directory,
      LeaderLocator leaderLocator,
      VerificationBudgets budgets,
      StageLinks links,
      MemoryBudget memoryBudget,
      Diagnostics diagnostics) {
    this.directory = directory;
    this.leaderLocator = leaderLocator;
    this.budgets = budgets;
    this.diagnostics = diagnostics;
    for (StageId stage : List.of(StageId.EXECUTION, StageId.API)) {
      relays.put(stage, new PeerMessageRelay(stage, links, memoryBudget, diagnostics));
      StagePort<MessageDispatcher> port =
          links.createPort("invalid_messages", stage, StageId.ORDERING, MAX_PENDING_CHARGE_COUNT);
      port.bind(this);
      chargePorts.put(stage, port);
    }
  }

  void addRoute(
      StageId stage, Topic topic, Senders senders, BiConsumer<PublicKey, byte[]> handler) {
    routes.put(topic, new Route(stage, senders, handler));
  }

  void addConnectionHandler(StageId stage, Consumer<PublicKey> handler) {
    connectionHandlers.add(relayHandler(stage, handler));
  }

  void addDisconnectionHandler(StageId stage, Consumer<PublicKey> handler) {
    disconnectionHandlers.add(relayHandler(stage, handler));
  }

  @Override
  public void onMessage(PublicKey peer, Topic topic, byte[] message) {
    boolean known = directory.recordMessage(peer);
    Route route = routes.get(topic);
    if (route == null) {
      diagnostics.recordRejection(
          "invalid_peer_message", "topic=%s peer=%s: the topic has no handler", topic, peer);
      return;
    }
    boolean permitted =
        switch (route.senders()) {
          case OWN_CLUSTER -> directory.isLocalPeer(peer);
          case KNOWN_PEERS -> known;
          case ANYONE -> true;
        };
    if (!permitted) {
      diagnostics.countEvent("unknown_peer_message");
      return;
    }
    if (budgets.isExhausted(peer, topic)) {
      diagnostics.countEvent("peer_message_over_budget");
      return;
    }
    PeerMessageRelay relay = relays.get(route.stage());
    if (relay == null) {
      handleMessage(route, peer, topic, message);
    } else {
      relay.relayMessage(peer, known, message, () -> handleMessage(route, peer, topic, message));
    }
  }

  /** Runs on the stage of {@code route}. */
  private void handleMessage(Route route, PublicKey peer, Topic topic, byte[] message) {
    try {
      route.handler().accept(peer, message);
    } catch (DecodeException | VerificationException exception) {
      int sizeBytes = message.length;
      StagePort<MessageDispatcher> port = chargePorts.get(route.stage());
      if (port == null) {
        chargeInvalidMessage(peer, topic, sizeBytes);
      } else if (!port.isFull()) {
        port.send(dispatcher -> dispatcher.chargeInvalidMessage(peer, topic, sizeBytes));
      }
      diagnostics.recordRejection(
          "invalid_peer_message",
          "topic=%s peer=%s: %s",
          topic,
          peer,
          String.valueOf(exception.getMessage()));
    }
  }

  private void chargeInvalidMessage(PublicKey peer, Topic topic, int sizeBytes) {
    if (directory.findPeer(peer) != null) {
      budgets.chargeInvalidMessage(peer, topic, sizeBytes);
    }
  }

  private Consumer<PublicKey> relayHandler(StageId stage, Consumer<PublicKey> handler) {
    PeerMessageRelay relay = relays.get(stage);
    return relay == null ? handler : peer -> relay.relayEvent(() -> handler.accept(peer));
  }

  @Override
  public boolean isLocalPeer(PublicKey peer) {
    return directory.isLocalPeer(peer);
  }

  @Override
  public boolean isLeader(PublicKey peer) {
    return peer.equals(leaderLocator.findLeader());
  }

  @Override
  public void onConnected(PublicKey peer) {
    connectionHandlers.forEach(handler -> handler.accept(peer));
  }

  @Override
  public void onDisconnected(PublicKey peer) {
    directory.recordDisconnection(peer);
    disconnectionHandlers.forEach(handler -> handler.accept(peer));
  }

  @Override
  public @Nullable String findAddress(PublicKey peer) {
    return directory.findAddress(peer);
  }

  @Override
  public DeliveryMode selectDeliveryMode(PublicKey peer, Topic topic, byte[] message) {
    // Datagrams cost a handshake, a further thread at each end, and encryption that is slow until
    // it is compiled.
    if (directory.getEventLoopLagNanos() > MAX_DATAGRAM_LAG_NANOS) {
      return DeliveryMode.ORDERED;
    }

    return topic == Topic.EXCHANGE && !directory.isLocalPeer(peer)
        ? ExchangeMessage.selectWideAreaMode(message)
        : DeliveryMode.ORDERED;
  }
}
