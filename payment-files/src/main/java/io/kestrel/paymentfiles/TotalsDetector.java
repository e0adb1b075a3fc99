package io.kestrel.paymentfiles;

import static io.kestrel.paymentfiles.TotalsRow.LABEL;

import io.kestrel.paymentfiles.CsvHeader.Column;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the valid payments of one CSV file that may be rows of totals whose accounts were filled
 * in. A label can be any text, so it compares a row's amount and cells with those of the rows
 * above. The more the cells differ, the more the amount may differ from their sum. The exact sum of
 * all other rows counts whatever its cells are, and wherever sorting has put it.
 */
final class TotalsDetector {

  enum Verdict {
    PAYMENT,
    TOTAL_IF_LAST,
    TOTAL
  }

  record Payment(Instruction row, List<String> cells, BigDecimal amount) {
    /** Only the currency may accompany the label, since a name such as Soma Das contains one. */
    boolean isLabelled() {
      return cells.stream()
          .map(cell -> CsvHeader.stripSpace(cell.replace(row.transfer().currency(), "")))
          .anyMatch(cell -> LABEL.matcher(cell).matches());
    }

    boolean containsLabel() {
      return cells.stream().anyMatch(cell -> POSSIBLE_LABEL.matcher(cell).find());
    }

    /**
     * Returns whether this row has the amount of {@code other}, and adds a label to a cell of it.
     */
    boolean isSubtotalOf(Payment other) {
      return amount.compareTo(other.amount) == 0
          && IntStream.range(0, Math.min(cells.size(), other.cells.size()))
              .anyMatch(index -> addsLabel(cells.get(index), other.cells.get(index)));
    }

    private static boolean addsLabel(String cell, String otherCell) {
      String name = CsvHeader.stripSpace(otherCell);
      return !name.isEmpty()
          && cell.contains(name)
          && POSSIBLE_LABEL.matcher(cell.replace(name, " ")).find();
    }
  }

  /** Also finds a label with other words, such as "Total EUR", which a payee's name can be too. */
  private static final Pattern POSSIBLE_LABEL =
      Pattern.compile("(?i)(?<!\\p{L})" + TotalsRow.LABEL_WORD + "(?!\\p{L})");

  /** A sum of fewer common divisors, as 10 + 20, is a likely amount of the next payment too. */
  private static final int MIN_DIVISOR_COUNT = 10;

  /** A total seldom has an ID in the form of the others. */
  private static final int MIN_DIVISOR_COUNT_WITH_ID = 100;

  private static final BigDecimal LABELLED_ROW_TOLERANCE = new BigDecimal("0.45");
  private static final BigDecimal IRREGULAR_ROW_TOLERANCE = new BigDecimal("0.10");
  private static final BigDecimal REGULAR_ROW_TOLERANCE = new BigDecimal("0.01");

  /** From this many rows on, a single payment seldom comes near their sum. */
  private static final int LONG_FILE_ROW_COUNT = 10;

  /** The most decimals of a currency. */
  private static final int SCALE = 4;

  /** {@code divisor} is the greatest common divisor of the amounts, at {@link #SCALE}. */
  private record Sum(
      int rowCount,
      BigDecimal total,
      BigInteger divisor,
      BigDecimal firstAmount,
      BigDecimal lastAmount,
      @Nullable Payment largestPayment) {
    static final Sum EMPTY =
        new Sum(0, BigDecimal.ZERO, BigInteger.ZERO, BigDecimal.ZERO, BigDecimal.ZERO, null);

    Sum addPayment(Payment payment) {
      BigDecimal amount = payment.amount;
      return new Sum(
          rowCount + 1,
          total.add(amount),
          divisor.gcd(amount.movePointRight(SCALE).toBigInteger()),
          rowCount == 0 ? amount : firstAmount,
          amount,
          largestPayment == null
                  || amount.compareTo(largestPayment.amount) > 0
                  || (rowCount == 1 && amount.compareTo(total) == 0 && payment.isLabelled())
              ? payment
              : largestPayment);
    }

    /**
     * Returns the payment that may be a total since its amount is the sum of all others, or null.
     */
    @Nullable Payment findSumOfOthers() {
      if (largestPayment == null
          || largestPayment.amount.multiply(BigDecimal.TWO).compareTo(total) != 0) {
        return null;
      }
      // Without a label, two equal amounts are an ordinary file, and so are 100, 200 and 300.
      boolean isOrdinary =
          rowCount == 2 || (rowCount == 3 && hasDivisorCount(6) && !hasDivisorCount(7));
      return isOrdinary && !largestPayment.isLabelled() ? null : largestPayment;
    }

    /** A formula's range misses a row that was inserted at either of its ends. */
    boolean omitsOneEnd(BigDecimal amount) {
      BigDecimal difference = total.subtract(amount);
      return rowCount > 2
          && hasDivisorCount(MIN_DIVISOR_COUNT)
          && amount.compareTo(difference) > 0
          && (difference.compareTo(firstAmount) == 0 || difference.compareTo(lastAmount) == 0);
    }

    boolean isNear(BigDecimal amount, BigDecimal tolerance) {
      return amount.subtract(total).abs().compareTo(total.multiply(tolerance)) <= 0;
    }

    boolean hasDivisorCount(int minCount) {
      return total
              .movePointRight(SCALE)
              .compareTo(new BigDecimal(divisor.multiply(BigInteger.valueOf(minCount))))
          >= 0;
    }
  }

  /**
   * @param hasLabel whether a cell is a known label, or the ID is the first without a digit
   * @param isIrregular whether a text contains a label, or the row lacks a detail that the others
   *     have
   */
  private record Features(boolean hasLabel, boolean isIrregular) {}

  /**
   * Finds a labelled payment with the sum of the rows below it, or of those since the previous one.
   */
  private static final class GroupTracker {
    /** {@code sum} is that of the currency's rows up to and including {@code payment}. */
    private record Heading(Payment payment, Sum sum) {
      boolean isFollowedBy(BigDecimal amount, int minRowCount, Sum laterSum) {
        return laterSum.rowCount - sum.rowCount >= minRowCount
            && laterSum.total.subtract(sum.total).compareTo(amount) == 0;
      }
    }

    private final Predicate<Payment> hasLabel;
    private final int minRowCount;
    private final Map<String, Heading> headingsByCurrency = new HashMap<>();

    GroupTracker(Predicate<Payment> hasLabel, int minRowCount) {
      this.hasLabel = hasLabel;
      this.minRowCount = minRowCount;
    }

    /** Returns the total of the group that {@code payment} ends, or null. */
    @Nullable Payment addPayment(Payment payment, String currency, Sum sumAbove) {
      Sum sum = sumAbove.addPayment(payment);
      boolean isLabelled = hasLabel.test(payment);
      Heading heading =
          isLabelled
              ? headingsByCurrency.put(currency, new Heading(payment, sum))
              : headingsByCurrency.get(currency);
      if (heading == null) {
        return null;
      }
      if (isLabelled && heading.isFollowedBy(payment.amount, minRowCount, sumAbove)) {
        return payment;
      }
      return heading.isFollowedBy(heading.payment.amount, minRowCount, sum)
          ? heading.payment
          : null;
    }
  }

  private final CsvHeader header;

  /** A label among other words can be a name, so it needs the sum of several rows. */
  private final List<GroupTracker> groupTrackers =
      List.of(
          new GroupTracker(Payment::isLabelled, 1), new GroupTracker(Payment::containsLabel, 2));

  /** The first labelled payment that has the sum of adjacent rows, or null. */
  private @Nullable Payment groupTotal;

  private final Map<String, Sum> sumsByCurrency = new HashMap<>();
  private final Map<String, Sum> labelledSumsByCurrency = new HashMap<>();
  private @Nullable Payment previousPayment;
  private Sum overallSum = Sum.EMPTY;
  private final BitSet alwaysFilledColumns = new BitSet();
  private boolean hasIdWithoutDigit;
  private boolean hasDetails;

  TotalsDetector(CsvHeader header) {
    this.header = header;
    alwaysFilledColumns.set(0, header.names().size());
  }

  /** Classifies the next payment, and adds it to the rows above. */
  Verdict addPayment(Payment payment) {
    List<String> cells = payment.cells;
    BigDecimal amount = payment.amount;
    String currency = header.getCell(cells, Column.CURRENCY).toUpperCase(Locale.ROOT);
    Sum currencySum = sumsByCurrency.getOrDefault(currency, Sum.EMPTY);
    Features features = updateFeatures(cells);
    Verdict verdict =
        classifyAmount(
            amount, amount.compareTo(overallSum.total) == 0 ? overallSum : currencySum, features);
    sumsByCurrency.put(currency, currencySum.addPayment(payment));
    overallSum = overallSum.addPayment(payment);
    for (GroupTracker tracker : groupTrackers) {
      Payment total = tracker.addPayment(payment, currency, currencySum);
      if (groupTotal == null) {
        groupTotal = total;
      }
    }
    if (groupTotal == null && previousPayment != null) {
      groupTotal = findSubtotal(previousPayment, payment);
    }
    previousPayment = payment;
    if (payment.containsLabel()) {
      Sum labelledSum = labelledSumsByCurrency.getOrDefault(currency, Sum.EMPTY);
      boolean isGrandTotal =
          currencySum.rowCount - labelledSum.rowCount > 1
              && amount.compareTo(currencySum.total.subtract(labelledSum.total)) == 0;
      if (groupTotal == null && isGrandTotal) {
        groupTotal = payment;
      }
      labelledSumsByCurrency.put(currency, labelledSum.addPayment(payment));
    }
    return verdict;
  }

  private static @Nullable Payment findSubtotal(Payment upper, Payment lower) {
    if (lower.isSubtotalOf(upper)) {
      return lower;
    }
    return upper.isSubtotalOf(lower) ? upper : null;
  }

  /**
   * Subtotals add up to the payments, and with a grand total to twice those. Returns the largest of
   * such rows of {@code currency}, or null.
   */
  private @Nullable Payment findTotalAmongLabelledRows(String currency, Sum sum) {
    Sum labelledSum = labelledSumsByCurrency.getOrDefault(currency, Sum.EMPTY);
    BigDecimal otherTotal = sum.total.subtract(labelledSum.total);
    boolean isSumOfOthers =
        labelledSum.total.compareTo(otherTotal) == 0
            || labelledSum.total.compareTo(otherTotal.multiply(BigDecimal.TWO)) == 0;
    return labelledSum.rowCount > 1 && isSumOfOthers ? labelledSum.largestPayment : null;
  }

  /**
   * Returns the payments that have the sum of all others, of their currency's, or of those beside a
   * label.
   */
  List<Payment> listSumsOfOthers() {
    Stream<Payment> labelledTotals =
        sumsByCurrency.entrySet().stream()
            .flatMap(
                pair ->
                    Stream.ofNullable(findTotalAmongLabelledRows(pair.getKey(), pair.getValue())));
    return Stream.concat(
            Stream.concat(Stream.ofNullable(groupTotal), labelledTotals),
            Stream.concat(Stream.of(overallSum), sumsByCurrency.values().stream())
                .flatMap(sum -> Stream.ofNullable(sum.findSumOfOthers())))
        .distinct()
        .toList();
  }

  private Features updateFeatures(List<String> cells) {
    String id = header.getCell(cells, Column.ID);
    boolean lacksDigit = !id.isEmpty() && id.chars().noneMatch(Character::isDigit);
    BitSet filledColumns = new BitSet();
    IntStream.range(0, cells.size())
        .filter(index -> isDetailColumn(index) && !CsvHeader.stripSpace(cells.get(index)).isEmpty())
        .forEach(filledColumns::set);
    List<String> texts =
        filledColumns.stream().mapToObj(index -> CsvHeader.stripSpace(cells.get(index))).toList();
    int filledCount = alwaysFilledColumns.cardinality();
    alwaysFilledColumns.and(filledColumns);
    boolean lacksDetail =
        alwaysFilledColumns.cardinality() < filledCount || (texts.isEmpty() && hasDetails);
    Features features =
        new Features(
            (lacksDigit && !hasIdWithoutDigit)
                || texts.stream().anyMatch(text -> LABEL.matcher(text).matches()),
            (lacksDetail && id.isEmpty())
                || Stream.concat(texts.stream(), Stream.of(id))
                    .anyMatch(text -> POSSIBLE_LABEL.matcher(text).find()));
    hasIdWithoutDigit |= lacksDigit;
    hasDetails |= !texts.isEmpty() || lacksDigit;
    return features;
  }

  private boolean isDetailColumn(int index) {
    Column column = header.findColumn(index);
    return column == null || column == Column.LEDGER_REFERENCE;
  }

  private Verdict classifyAmount(BigDecimal amount, Sum sum, Features features) {
    boolean isEqual = amount.compareTo(sum.total) == 0;
    boolean isTotal =
        isEqual
            ? features.hasLabel || (features.isIrregular && overallSum.rowCount > 1)
            : features.hasLabel && sum.rowCount > 1 && sum.isNear(amount, LABELLED_ROW_TOLERANCE);
    if (isTotal) {
      return Verdict.TOTAL;
    }
    // Without text, no row can have a label.
    if (sum.rowCount < 2 || !(hasDetails || features.isIrregular)) {
      return Verdict.PAYMENT;
    }
    boolean hasId = header.hasColumn(Column.ID) && !hasIdWithoutDigit;
    if (isEqual) {
      return sum.rowCount > 2
              || sum.hasDivisorCount(hasId ? MIN_DIVISOR_COUNT_WITH_ID : MIN_DIVISOR_COUNT)
          ? Verdict.TOTAL
          : Verdict.PAYMENT;
    }
    BigDecimal tolerance =
        features.isIrregular || sum.rowCount >= LONG_FILE_ROW_COUNT
            ? IRREGULAR_ROW_TOLERANCE
            : hasId || sum.rowCount == 2 ? BigDecimal.ZERO : REGULAR_ROW_TOLERANCE;
    return sum.isNear(amount, tolerance) || sum.omitsOneEnd(amount)
        ? Verdict.TOTAL_IF_LAST
        : Verdict.PAYMENT;
  }
}
