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
  private long runCount;

  ReplayWindow() {
    Arrays.fill(numbers, -1);
  }

  boolean tryAccept(long number) {
    int slot = (int) (number % SIZE);
    if (number <= numbers[slot] || number <= highestNumber - SIZE) {
      return false;
    }
    numbers[slot] = number;
    runCount += 1 - countAccepted(number - 1) - countAccepted(number + 1);
    highestNumber = Math.max(highestNumber, number);
    return true;
  }

  long getHighestNumber() {
    return highestNumber;
  }

  /** Returns the runs of missing numbers between accepted ones. A late packet can close one. */
  long getGapCount() {
    return Math.max(0, runCount - 1);
  }

  private int countAccepted(long number) {
    return number >= 0 && numbers[(int) (number % SIZE)] == number ? 1 : 0;
  }
}
