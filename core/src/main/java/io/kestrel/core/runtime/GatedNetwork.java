package io.kestrel.core.runtime;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.EnumSet;
import java.util.Set;

/**
 * Lets a diverged replica follow the chains and fetch state, and drops its votes and signatures.
 */
public final class GatedNetwork implements Network {
  private static final Set<Topic> RECOVERY_TOPICS =
      EnumSet.of(Topic.EXCHANGE, Topic.SYNC, Topic.BULK_SYNC, Topic.STATE_REPORTS);

  private final Network network;
  private boolean isRestricted;

  public GatedNetwork(Network network) {
    this.network = network;
  }

  public void restrictToRecovery() {
    isRestricted = true;
  }

  @Override
  public void start(NetworkListener listener) {
    network.start(listener);
  }

  @Override
  public void send(PublicKey peer, Topic topic, byte[] message) {
    if (!isRestricted || RECOVERY_TOPICS.contains(topic)) {
      network.send(peer, topic, message);
    }
  }

  @Override
  public void connectToSeed(String address) {
    network.connectToSeed(address);
  }
}
