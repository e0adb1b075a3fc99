package io.kestrel.server.datagram;

import java.util.Arrays;

/**
 * Accepts each packet number once (RFC 6347, 4.1.2.6). The JDK's DTLS leaves that check to the
 * application.
 */
final class ReplayWindow {
  private static final int SIZE = 1_024;

  /** The newest accepted number of each residue modulo the size. */
  private final long[] numbers = new long[SIZE];

  private long highestNumber = -1;

  ReplayWindow() {
    Arrays.fill(numbers, -1);
  }

  boolean tryAccept(long number) {
    int slot = (int) (number % SIZE);
    if (number <= numbers[slot] || number <= highestNumber - SIZE) {
      return false;
    }
    numbers[slot] = number;
    highestNumber = Math.max(highestNumber, number);
    return true;
  }

  long getHighestNumber() {
    return highestNumber;
  }
}
