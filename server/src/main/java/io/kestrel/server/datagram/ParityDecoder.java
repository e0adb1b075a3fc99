package io.kestrel.server.datagram;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the lost source symbols of a {@link ParityEncoder} by Gauss-Jordan elimination. It holds
 * at most one symbol or equation for each of the newest {@link #WINDOW_SIZE} indexes.
 */
final class ParityDecoder {
  private static final int WINDOW_SIZE = 2 * Packet.Parity.MATRIX_SIZE;

  /** The known symbols, by index modulo the window. */
  private final Packet.@Nullable Source[] sources = new Packet.Source[WINDOW_SIZE];

  /**
   * A pivot is its equation's lowest unknown, has the coefficient 1, and is in no other equation.
   */
  private final NavigableMap<Long, Equation> equationsByPivot = new TreeMap<>();

  private long firstIndex;

  /**
   * The unknown symbols times {@code coefficients}, by index modulo the window, sum to {@code
   * value}.
   */
  private record Equation(long[] coefficients, long[] value) {
    int getCoefficient(long index) {
      return GaloisField.getElement(coefficients, (int) (index % WINDOW_SIZE));
    }

    Equation multiplyBy(int factor) {
      return new Equation(
          GaloisField.combineVectors(List.of(coefficients), factor),
          GaloisField.combineVectors(List.of(value), factor));
    }

    Equation eliminatePivot(long pivot, Equation other) {
      int factor = getCoefficient(pivot);
      return factor == 0
          ? this
          : new Equation(
              GaloisField.combineVectors(List.of(coefficients, other.coefficients), 1, factor),
              GaloisField.combineVectors(List.of(value, other.value), 1, factor));
    }

    boolean isSolved() {
      return Arrays.stream(coefficients).map(Long::bitCount).sum() == 1;
    }
  }

  /** Returns the symbols that {@code source} makes known, which may include itself. */
  List<Packet.Source> addSource(Packet.Source source) {
    long index = source.index();
    advanceWindow(index + 1);
    if (index < firstIndex || findSymbol(index) != null) {
      return List.of();
    }
    storeSource(source);
    if (equationsByPivot.isEmpty()) {
      return List.of();
    }
    byte[] coefficients = new byte[WINDOW_SIZE];
    coefficients[(int) (index % WINDOW_SIZE)] = 1;
    return addEquation(
        new Equation(GaloisField.toVector(coefficients), GaloisField.toVector(source.symbol())));
  }

  /** Returns whether {@code parity} is recent enough, and covers an unknown symbol. */
  boolean isUseful(Packet.Parity parity) {
    if (parity.firstIndex() >= firstIndex) {
      for (int offset = 0; offset < parity.count(); offset++) {
        if (findSymbol(parity.firstIndex() + offset) == null) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the symbols that {@code parity}, which {@link #isUseful}, makes known. */
  List<Packet.Source> addParity(Packet.Parity parity) {
    long endIndex = parity.firstIndex() + parity.count();
    advanceWindow(endIndex);
    byte[] unknownCoefficients = new byte[WINDOW_SIZE];
    int[] knownCoefficients = new int[parity.count() + 1];
    List<long[]> knownVectors = new ArrayList<>();
    knownCoefficients[0] = 1;
    knownVectors.add(GaloisField.toVector(parity.symbol()));
    for (long index = parity.firstIndex(); index < endIndex; index++) {
      int coefficient = Packet.Parity.computeCoefficient(parity.row(), index);
      byte[] symbol = findSymbol(index);
      if (symbol == null) {
        unknownCoefficients[(int) (index % WINDOW_SIZE)] = (byte) coefficient;
      } else {
        knownCoefficients[knownVectors.size()] = coefficient;
        knownVectors.add(GaloisField.toVector(symbol));
      }
    }
    return addEquation(
        new Equation(
            GaloisField.toVector(unknownCoefficients),
            GaloisField.combineVectors(knownVectors, knownCoefficients)));
  }

  private List<Packet.Source> addEquation(Equation equation) {
    Equation reduced = equation;
    for (Map.Entry<Long, Equation> entry : equationsByPivot.entrySet()) {
      reduced = reduced.eliminatePivot(entry.getKey(), entry.getValue());
    }
    for (long index = firstIndex; index < firstIndex + WINDOW_SIZE; index++) {
      int coefficient = reduced.getCoefficient(index);
      if (coefficient != 0) {
        long pivot = index;
        Equation normalized = reduced.multiplyBy(GaloisField.invertElement(coefficient));
        equationsByPivot.replaceAll((_, other) -> other.eliminatePivot(pivot, normalized));
        equationsByPivot.put(pivot, normalized);
        return takeSolvedSymbols();
      }
    }
    return List.of();
  }

  private List<Packet.Source> takeSolvedSymbols() {
    List<Packet.Source> solved = new ArrayList<>();
    equationsByPivot.forEach(
        (pivot, equation) -> {
          if (equation.isSolved()) {
            solved.add(new Packet.Source(pivot, GaloisField.toBytes(equation.value())));
          }
        });
    for (Packet.Source source : solved) {
      equationsByPivot.remove(source.index());
      storeSource(source);
    }
    return solved;
  }

  private void advanceWindow(long endIndex) {
    firstIndex = Math.max(firstIndex, endIndex - WINDOW_SIZE);
    while (!equationsByPivot.isEmpty() && equationsByPivot.firstKey() < firstIndex) {
      equationsByPivot.pollFirstEntry();
    }
  }

  private byte @Nullable [] findSymbol(long index) {
    Packet.Source source = sources[(int) (index % WINDOW_SIZE)];
    return source != null && source.index() == index ? source.symbol() : null;
  }

  private void storeSource(Packet.Source source) {
    sources[(int) (source.index() % WINDOW_SIZE)] = source;
  }
}
