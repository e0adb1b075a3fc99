package io.kestrel.core.runtime;

import io.kestrel.protocol.crypto.PublicKey;

/**
 * Authenticated links to other replicas, which are named by identity key. Used on the replica
 * thread. Delivery is in order while a connection lasts, unless the listener selects another {@link
 * DeliveryMode}. A message can arrive twice, and it can be lost: when a connection breaks, or when
 * its bounded send queue is full. Every protocol retries.
 */
public interface Network {
  int MAX_MESSAGE_BYTES = 5 << 20;

  /** The limit for a message whose receiver has no address for its sender. */
  int MAX_UNKNOWN_PEER_MESSAGE_BYTES = 256 << 10;

  /** Starts delivering events. Called once, before any other method. */
  void start(NetworkListener listener);

  /**
   * Sends {@code message}, connecting first if needed. Nobody changes the array afterwards, so one
   * array may be sent to many peers. The messages of one event leave together.
   */
  void send(PublicKey peer, Topic topic, byte[] message);

  /** Connects to a replica of unknown identity; {@link NetworkListener#onConnected} names it. */
  void connectToSeed(String address);
}
