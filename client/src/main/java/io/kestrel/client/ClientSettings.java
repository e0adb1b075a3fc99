package io.kestrel.client;

import io.kestrel.protocol.transfer.RequestHeader;
import java.time.Duration;

/**
 * The limits and timing of a connection.
 *
 * @param maxTransfersPerRequest how many transfers of one bank may share a signature
 * @param linger the longest that a transfer waits for others of its bank while the connection is
 *     busy. It adds to the latency, and saves f + 2 replicas a signature check per transfer that
 *     joins. The SDK lingers longer while the cluster is short of CPU or has a backlog.
 * @param timeout the deadline of each call, unless a client's {@code withTimeout} replaces it
 * @param requestLifetime how long, in chain time, a sent request can be recorded. After it, the SDK
 *     can prove a refusal, so it should be well below {@code timeout}.
 * @param maxOutstandingTransfers how many transfers may await an outcome; more are refused
 */
public record ClientSettings(
    int maxTransfersPerRequest,
    Duration linger,
    Duration timeout,
    Duration requestLifetime,
    int maxOutstandingTransfers) {
  private static final Duration MAX_LINGER = Duration.ofSeconds(1);
  static final Duration MAX_TIMEOUT = Duration.ofDays(365);
  private static final Duration MIN_REQUEST_LIFETIME = Duration.ofSeconds(1);

  /** Replicas refuse an expiry more than 5 minutes ahead of their chain time. */
  private static final Duration MAX_REQUEST_LIFETIME = Duration.ofMinutes(4);

  public static final ClientSettings DEFAULT =
      new ClientSettings(
          RequestHeader.MAX_TRANSFER_COUNT,
          Duration.ofMillis(10),
          Duration.ofSeconds(30),
          Duration.ofSeconds(10),
          1 << 18);

  public ClientSettings {
    requireInRange(
        "maxTransfersPerRequest", maxTransfersPerRequest, 1, RequestHeader.MAX_TRANSFER_COUNT);
    requireInRange("linger", linger, Duration.ZERO, MAX_LINGER);
    validateTimeout(timeout);
    requireInRange("requestLifetime", requestLifetime, MIN_REQUEST_LIFETIME, MAX_REQUEST_LIFETIME);
    requireInRange("maxOutstandingTransfers", maxOutstandingTransfers, 1, 1 << 30);
  }

  public ClientSettings withMaxTransfersPerRequest(int count) {
    return new ClientSettings(count, linger, timeout, requestLifetime, maxOutstandingTransfers);
  }

  public ClientSettings withLinger(Duration duration) {
    return new ClientSettings(
        maxTransfersPerRequest, duration, timeout, requestLifetime, maxOutstandingTransfers);
  }

  public ClientSettings withTimeout(Duration duration) {
    return new ClientSettings(
        maxTransfersPerRequest, linger, duration, requestLifetime, maxOutstandingTransfers);
  }

  public ClientSettings withRequestLifetime(Duration duration) {
    return new ClientSettings(
        maxTransfersPerRequest, linger, timeout, duration, maxOutstandingTransfers);
  }

  public ClientSettings withMaxOutstandingTransfers(int count) {
    return new ClientSettings(maxTransfersPerRequest, linger, timeout, requestLifetime, count);
  }

  static void validateTimeout(Duration timeout) {
    requireInRange("timeout", timeout, Duration.ofMillis(1), MAX_TIMEOUT);
  }

  public static <T extends Comparable<T>> void requireInRange(
      String name, T value, T minimum, T maximum) {
    if (value.compareTo(minimum) < 0 || value.compareTo(maximum) > 0) {
      throw new IllegalArgumentException(
          "%s=%s, expected %s to %s".formatted(name, value, minimum, maximum));
    }
  }
}
