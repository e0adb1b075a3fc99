package io.kestrel.server.transport;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The peers whose last dial ended in a {@link ProtocolMismatchException}. Only members are dialed
 * by key, which bounds the set. Thread-safe.
 */
final class MismatchedPeers {
  /** A link that has messages dials again within a second. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<PublicKey, Long> expiryNanosByPeer = new HashMap<>();

  synchronized void addPeer(PublicKey peer) {
    removeExpiredPeers();
    expiryNanosByPeer.put(peer, System.nanoTime() + LIFETIME_NANOS);
  }

  synchronized void removePeer(PublicKey peer) {
    expiryNanosByPeer.remove(peer);
  }

  synchronized Set<PublicKey> getPeers() {
    removeExpiredPeers();
    return Set.copyOf(expiryNanosByPeer.keySet());
  }

  private void removeExpiredPeers() {
    long nowNanos = System.nanoTime();
    expiryNanosByPeer.values().removeIf(expiryNanos -> expiryNanos - nowNanos < 0);
  }
}
