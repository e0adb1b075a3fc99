package io.kestrel.testkit.history;

import java.util.Arrays;
import java.util.OptionalLong;

/**
 * What one bank's feed delivered.
 *
 * @param credits the settled transfers to the bank, by their position
 * @param commits the commits of the bank's own reservations, by the reservation's position
 */
public record FeedRecord(int bankId, Arrivals credits, Arrivals commits) {
  /**
   * When the SDK handed over verified entries.
   *
   * @param positions in ascending order
   * @param receivedMicros the time for the same index of {@code positions}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Arrivals(long[] positions, long[] receivedMicros) {
    /** Returns the arrivals for {@code positions}, which are distinct and in any order. */
    public static Arrivals sortByPosition(long[] positions, long[] receivedMicros) {
      long[] sortedPositions = positions.clone();
      Arrays.sort(sortedPositions);
      long[] sortedMicros = new long[positions.length];
      for (int index = 0; index < positions.length; index++) {
        sortedMicros[Arrays.binarySearch(sortedPositions, positions[index])] =
            receivedMicros[index];
      }
      return new Arrivals(sortedPositions, sortedMicros);
    }

    public OptionalLong findReceivedMicros(long position) {
      int index = Arrays.binarySearch(positions, position);
      return index < 0 ? OptionalLong.empty() : OptionalLong.of(receivedMicros[index]);
    }
  }
}
