package io.kestrel.server.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Chooses among the IP addresses of a name, so that repeated dials try each and stay with one that
 * works. Thread-safe.
 */
final class AddressSelector {
  /** Beyond this count, the oldest failure is forgotten. */
  private static final int MAX_FAILED_ADDRESS_COUNT = 4_096;

  private final SequencedMap<InetSocketAddress, Long> failureNumbers = new LinkedHashMap<>();
  private long failureCount;

  /** Returns the first address that has not failed, or else the one that failed longest ago. */
  synchronized InetSocketAddress selectAddress(List<InetAddress> addresses, int port) {
    return addresses.stream()
        .map(address -> new InetSocketAddress(address, port))
        .min(Comparator.comparingLong(address -> failureNumbers.getOrDefault(address, 0L)))
        .orElseThrow();
  }

  synchronized void recordFailure(InetSocketAddress address) {
    failureNumbers.putLast(address, ++failureCount);
    if (failureNumbers.size() > MAX_FAILED_ADDRESS_COUNT) {
      failureNumbers.pollFirstEntry();
    }
  }
}
