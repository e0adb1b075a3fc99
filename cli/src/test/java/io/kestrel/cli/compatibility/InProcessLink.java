package io.kestrel.cli.compatibility;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.server.ReplicaServer;
import io.kestrel.server.ServerHooks;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects one replica to the others of its process, because the addresses in a stored genesis may
 * belong to other programs now.
 */
final class InProcessLink implements ServerHooks, Network {
  private final PublicKey identityKey;
  private final Map<PublicKey, InProcessLink> links;
  private volatile @Nullable NetworkListener listener;
  private volatile Executor replicaThread = _ -> {};

  /** All links of a network share {@code links}, which must be thread-safe. */
  InProcessLink(PublicKey identityKey, Map<PublicKey, InProcessLink> links) {
    this.identityKey = identityKey;
    this.links = links;
  }

  void connectReplica(ReplicaServer server) {
    replicaThread = server.getThread(StageId.ORDERING);
    for (InProcessLink peer : links.values()) {
      peer.deliverEvent(receiver -> receiver.onConnected(identityKey));
      deliverEvent(receiver -> receiver.onConnected(peer.identityKey));
    }
    links.put(identityKey, this);
  }

  private void deliverEvent(Consumer<NetworkListener> event) {
    replicaThread.execute(() -> Optional.ofNullable(listener).ifPresent(event));
  }

  @Override
  public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
    return environment.withNetwork(this);
  }

  @Override
  public void start(NetworkListener newListener) {
    listener = newListener;
  }

  @Override
  public void send(PublicKey peer, Topic topic, byte[] message) {
    InProcessLink link = links.get(peer);
    if (link != null) {
      link.deliverEvent(receiver -> receiver.onMessage(identityKey, topic, message));
    }
  }

  @Override
  public void connectToSeed(String address) {}
}
