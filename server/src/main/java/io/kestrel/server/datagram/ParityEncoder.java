package io.kestrel.server.datagram;

import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A Cauchy Reed-Solomon code over a sliding window (compare RFC 8681). Each parity symbol covers
 * the recent source symbols of all messages, so later parity repairs a burst that exceeds a
 * message's own.
 */
final class ParityEncoder {
  private record Entry(long[] vector, long earlierParityCount) {}

  private final ArrayDeque<Entry> window = new ArrayDeque<>();
  private long endIndex;
  private long parityCount;

  /** Adds the symbol after the previous one, or any symbol after {@link #clear}. */
  void addSource(Packet.Source source) {
    if (window.size() == Packet.Parity.MATRIX_SIZE) {
      window.removeFirst();
    }
    window.add(new Entry(GaloisField.toVector(source.symbol()), parityCount));
    endIndex = source.index() + 1;
  }

  /** Returns whether fewer than {@code depth} parity symbols cover the newest source symbol. */
  boolean needsParity(int depth) {
    return !window.isEmpty() && parityCount - window.getLast().earlierParityCount() < depth;
  }

  /** Covers each symbol up to twice {@code depth} times, for losses that follow each other. */
  Packet.Parity createParity(int depth) {
    while (window.size() > 1
        && parityCount - window.getFirst().earlierParityCount() >= 2L * depth) {
      window.removeFirst();
    }
    int row = (int) (parityCount++ % Packet.Parity.MATRIX_SIZE);
    long firstIndex = endIndex - window.size();
    int[] coefficients = new int[window.size()];
    Arrays.setAll(
        coefficients, offset -> Packet.Parity.computeCoefficient(row, firstIndex + offset));
    long[] sum =
        GaloisField.combineVectors(window.stream().map(Entry::vector).toList(), coefficients);
    return new Packet.Parity(firstIndex, window.size(), row, GaloisField.toBytes(sum));
  }

  void clear() {
    window.clear();
  }
}
