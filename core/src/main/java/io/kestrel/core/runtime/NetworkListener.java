package io.kestrel.core.runtime;

import io.kestrel.protocol.crypto.PublicKey;
import org.jspecify.annotations.Nullable;

/** Receives the events of a {@link Network}, on the ordering thread. */
public interface NetworkListener {
  void onMessage(PublicKey peer, Topic topic, byte[] message);

  /** Returns whether {@code peer} belongs to the listener's own cluster. */
  default boolean isLocalPeer(PublicKey peer) {
    return false;
  }

  /** Returns whether {@code peer} leads the listener's own cluster. */
  default boolean isLeader(PublicKey peer) {
    return false;
  }

  void onConnected(PublicKey peer);

  /**
   * Reports that the last ordering connection to {@code peer} closed, or that connecting failed.
   */
  void onDisconnected(PublicKey peer);

  /** Returns the {@code host:port} of {@code peer}, or null if it is not a known replica. */
  @Nullable String findAddress(PublicKey peer);

  /** Returns what {@code message}, which this replica sends to {@code peer}, needs. */
  default DeliveryMode selectDeliveryMode(PublicKey peer, Topic topic, byte[] message) {
    return DeliveryMode.ORDERED;
  }
}
