package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The rows of a batch that have the same accounts, amount and currency, and so share one sequence
 * of IDs. Occurrence numbers start at 1, and rows are indexed in the file's order.
 */
final class ContentGroup {
  /**
   * What tells the rows of a group apart.
   *
   * @param fractionsHash 0 if there are no fractions, or if their trailing zeros are unknown
   */
  record RowKey(String reference, long detailsHash, long fractionsHash) {
    /** The details of an entry of version 0.1.0. */
    static final long UNKNOWN_DETAILS = -1;

    /** The fractions of an entry, if no row has them. */
    static final long OTHER_FRACTIONS = -1;

    static RowKey create(Transfer transfer, long detailsHash, long fractionsHash) {
      return new RowKey(new String(transfer.reference(), US_ASCII), detailsHash, fractionsHash);
    }

    RowKey withoutFractions() {
      return new RowKey(reference, detailsHash, 0);
    }
  }

  private final Transfer content;
  private final List<RowKey> rows = new ArrayList<>();
  private final SortedMap<Integer, RowKey> payments = new TreeMap<>();

  /** The occurrences that have a row's claim and no payment. A claim lacks the reference. */
  private final SortedMap<Integer, RowKey> claims = new TreeMap<>();

  private final int[] occurrences;
  private final BitSet unassignedRows = new BitSet();
  private final BitSet assignedOccurrences = new BitSet();
  private final BitSet rowsWithoutPayment = new BitSet();
  private final BitSet ambiguousRows = new BitSet();
  private boolean hasUnmatchedPayment;
  private boolean hasUnidentifiedPayment;

  ContentGroup(Transfer content, int rowCount) {
    this.content = content;
    this.occurrences = IntStream.rangeClosed(1, rowCount).toArray();
  }

  void addRow(RowKey key) {
    rows.add(key);
  }

  void addEntry(int occurrence, RowKey key, boolean isPayment) {
    (isPayment ? payments : claims).put(occurrence, key);
  }

  /** Gives each row the entry that is most like it. A row keeps its occurrence wherever it can. */
  void assignOccurrences() {
    unassignedRows.set(0, rows.size());
    assignedOccurrences.clear();
    rowsWithoutPayment.clear();
    ambiguousRows.clear();
    assignEntries(payments, key -> key);
    assignEntries(filterPayments(key -> key.fractionsHash == 0), RowKey::withoutFractions);
    hasUnmatchedPayment = assignedOccurrences.cardinality() < payments.size();
    assignEntries(
        filterPayments(key -> key.detailsHash == RowKey.UNKNOWN_DETAILS), RowKey::reference);
    int unidentifiedCount = payments.size() - assignedOccurrences.cardinality();
    hasUnidentifiedPayment = unidentifiedCount > 0;
    rowsWithoutPayment.or(unassignedRows);

    // The other payments contradict every row, and are assigned only for the result.
    ambiguousRows.or(unassignedRows);
    assignEntries(payments, RowKey::withoutFractions);
    if (!hasUnidentifiedPayment || ambiguousRows.cardinality() <= unidentifiedCount) {
      ambiguousRows.andNot(unassignedRows);
    }
    assignEntries(payments, RowKey::reference);
    assignEntries(payments, _ -> true);
    assignEntries(claims, key -> List.of(key.detailsHash, key.fractionsHash));
    assignEntries(claims, RowKey::detailsHash);
    assignUnusedOccurrences();
  }

  private SortedMap<Integer, RowKey> filterPayments(Predicate<RowKey> filter) {
    SortedMap<Integer, RowKey> matches = new TreeMap<>(payments);
    matches.values().removeIf(filter.negate());
    return matches;
  }

  private void assignEntries(
      SortedMap<Integer, RowKey> entries, Function<RowKey, Object> property) {
    for (int row : unassignedRows.stream().toArray()) {
      RowKey entry = entries.get(occurrences[row]);
      if (entry != null
          && !assignedOccurrences.get(occurrences[row])
          && property.apply(entry).equals(property.apply(rows.get(row)))) {
        assignRow(row, occurrences[row]);
      }
    }
    Map<Object, Deque<Integer>> candidates =
        entries.entrySet().stream()
            .filter(entry -> !assignedOccurrences.get(entry.getKey()))
            .collect(
                Collectors.groupingBy(
                    entry -> property.apply(entry.getValue()),
                    Collectors.mapping(
                        Map.Entry::getKey, Collectors.toCollection(ArrayDeque::new))));
    for (int row : unassignedRows.stream().toArray()) {
      Deque<Integer> matches = candidates.get(property.apply(rows.get(row)));
      if (matches != null && !matches.isEmpty()) {
        assignRow(row, matches.remove());
      }
    }
  }

  private void assignUnusedOccurrences() {
    for (int row : unassignedRows.stream().toArray()) {
      if (!assignedOccurrences.get(occurrences[row])) {
        assignRow(row, occurrences[row]);
      }
    }
    int occurrence = 1;
    for (int row : unassignedRows.stream().toArray()) {
      occurrence = assignedOccurrences.nextClearBit(occurrence);
      assignRow(row, occurrence);
    }
  }

  private void assignRow(int row, int occurrence) {
    occurrences[row] = occurrence;
    unassignedRows.clear(row);
    assignedOccurrences.set(occurrence);
  }

  Transfer getContent() {
    return content;
  }

  RowKey getKey(int row) {
    return rows.get(row);
  }

  int getOccurrence(int row) {
    return occurrences[row];
  }

  /** Sets the occurrence that the next {@link #assignOccurrences} prefers for {@code row}. */
  void setOccurrence(int row, int occurrence) {
    occurrences[row] = occurrence;
  }

  /** Returns the rows' indexes in an order that does not depend on the file's. */
  List<Integer> sortRows() {
    return IntStream.range(0, rows.size())
        .boxed()
        .sorted(
            Comparator.comparing(
                rows::get,
                Comparator.comparing(RowKey::reference)
                    .thenComparingLong(RowKey::detailsHash)
                    .thenComparingLong(RowKey::fractionsHash)))
        .toList();
  }

  /** Returns whether a payment lacks a row with its reference and details. */
  boolean hasUnmatchedPayment() {
    return hasUnmatchedPayment;
  }

  /**
   * Returns whether a payment is no row's for certain, so that any unpaid row may be its edited
   * copy.
   */
  boolean hasUnidentifiedPayment() {
    return hasUnidentifiedPayment;
  }

  /** Returns the occurrences of the rows of which the ledger cannot tell which ones are paid. */
  IntStream listAmbiguousOccurrences() {
    return ambiguousRows.stream().map(row -> occurrences[row]);
  }

  boolean hasPayment(int occurrence) {
    return payments.containsKey(occurrence);
  }

  IntStream listOccurrences() {
    return IntStream.of(occurrences);
  }

  /** Returns the occurrences of the rows that no payment agrees with. */
  IntStream listUnpaidOccurrences() {
    return rowsWithoutPayment.stream().map(row -> occurrences[row]);
  }

  boolean hasUnpaidRow() {
    return !rowsWithoutPayment.isEmpty();
  }

  boolean hasDifferentRows() {
    return rows.stream().distinct().limit(2).count() == 2;
  }
}
