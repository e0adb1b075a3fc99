package io.kestrel.server.api;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the handshakes of each host from which no client has authenticated. Other hosts have no
 * quota, since one proxy may carry all banks. Thread-safe.
 */
final class HandshakeQuota {
  /** Covers the banks that reconnect through one proxy before the first has authenticated. */
  private static final int BURST_COUNT = 500;

  private static final int HANDSHAKES_PER_SECOND = 10;
  private static final int MAX_AUTHENTICATED_HOST_COUNT = 4_096;

  /** Ordered by the time of the last authentication. */
  private final SequencedSet<String> authenticatedHosts = new LinkedHashSet<>();

  /** The used part of each host's burst. The port's rate bounds the number of entries. */
  private final Map<String, Long> handshakeCounts = new HashMap<>();

  private long lastSeconds;

  /** Counts a handshake of {@code source}, and returns whether it is within the quota. */
  synchronized boolean admitHandshake(@Nullable SocketAddress source, long nowNanos) {
    long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(nowNanos) - lastSeconds;
    if (elapsedSeconds != 0) {
      lastSeconds += elapsedSeconds;
      handshakeCounts.replaceAll((_, count) -> count - elapsedSeconds * HANDSHAKES_PER_SECOND);
      handshakeCounts.values().removeIf(count -> count <= 0);
    }
    String host = formatHost(source);
    if (authenticatedHosts.contains(host)) {
      return true;
    }
    long count = handshakeCounts.getOrDefault(host, 0L);
    handshakeCounts.put(host, Math.min(count + 1, BURST_COUNT));
    return count < BURST_COUNT;
  }

  synchronized void recordAuthentication(@Nullable SocketAddress source) {
    authenticatedHosts.addLast(formatHost(source));
    if (authenticatedHosts.size() > MAX_AUTHENTICATED_HOST_COUNT) {
      authenticatedHosts.removeFirst();
    }
  }

  private static String formatHost(@Nullable SocketAddress source) {
    return source instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : String.valueOf(source);
  }
}
