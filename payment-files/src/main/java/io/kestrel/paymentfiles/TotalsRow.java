package io.kestrel.paymentfiles;

import io.kestrel.command.FieldParser;
import io.kestrel.paymentfiles.CsvHeader.Column;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one CSV file that state the sum of the rows above them. They are checked, and
 * never paid. Errors are IllegalArgumentExceptions.
 */
final class TotalsRow {
  static final String LABEL_WORD =
      "(?:sub|zwischen|gesamt|end)?(?:totals?|totale|totaal|totaux|sum|summe|suma|soma|gesamt)";
  static final Pattern LABEL = Pattern.compile("(?i)(grand )?" + LABEL_WORD + ":?");

  private static final String CONFIRMATION_STEP = "pass the sum of all payments as --control-total";

  private final CsvHeader header;
  private final SpreadsheetAmounts.@Nullable Separator separator;
  private final InstructionSpool spool;

  private final TotalsDetector detector;

  /** The sum of all amounts then decides whether an ambiguous row is a payment. */
  private final boolean hasControlTotal;

  /** The line of the row before the current one if it is a total without a label, or 0. */
  private int unlabelledLine;

  /** The currency in which a row after that total makes it ambiguous, or empty for every one. */
  private String unlabelledCurrency = "";

  /** The error of the latest payment, which applies if no other follows, or null. */
  private @Nullable String lastPaymentError;

  private @Nullable Instruction lastPayment;
  private BigDecimal previousAmount = BigDecimal.ZERO;

  TotalsRow(
      CsvHeader header,
      SpreadsheetAmounts.@Nullable Separator separator,
      InstructionSpool spool,
      boolean hasControlTotal) {
    this.header = header;
    this.separator = separator;
    this.spool = spool;
    this.hasControlTotal = hasControlTotal;
    detector = new TotalsDetector(header);
  }

  /**
   * Returns whether {@code cells} cannot be a payment, and either start with a label such as Total
   * or have nothing but an amount and a currency. A tool that sums every column fills the accounts
   * too.
   */
  boolean isTotalsRow(List<String> cells) {
    boolean hasAccount =
        Stream.of(Column.FROM, Column.TO)
            .map(column -> header.getCell(cells, column))
            .anyMatch(cell -> !cell.isEmpty() && !LABEL.matcher(cell).matches());
    if (hasAccount && !header.getCell(cells, Column.CURRENCY).isEmpty()) {
      return false;
    }
    List<String> otherCells = listOtherCells(cells, Column.AMOUNT, Column.CURRENCY);
    return otherCells.isEmpty() || LABEL.matcher(otherCells.getFirst()).matches();
  }

  /** Checks that a row of totals has the sum of its currency, or of all. */
  void validateSum(List<String> cells, int line) {
    // Empty cells may stand for those of the row above.
    if (listOtherCells(cells, Column.AMOUNT, Column.CURRENCY).isEmpty() && !hasControlTotal) {
      String currency = header.getCell(cells, Column.CURRENCY);
      boolean repeatsAmount = hasAmount(cells, previousAmount);
      if ((repeatsAmount && !header.hasColumn(Column.ID))
          || (!currency.isEmpty() && followsUnlabelledTotal(currency))) {
        throw new IllegalArgumentException(
            "the row has only an amount, and may be a total or a payment; complete it, or start it"
                + " with the label Total");
      }
      unlabelledLine = line;
      unlabelledCurrency = repeatsAmount ? "" : currency;
    }
    lastPaymentError = null;
    BigDecimal sum = computeSum(cells);
    if (!hasAmount(cells, sum)) {
      throw FieldParser.createError(
          "amount",
          header.getCell(cells, Column.AMOUNT),
          "the sum of the rows above, %s, since this is a row of totals; correct or remove it"
              .formatted(sum.toPlainString()));
    }
  }

  /**
   * Checks that a row with accounts and a currency has no second reading as a row of totals. One
   * that is recorded moves no money, so most errors are deferred.
   */
  void validatePayment(List<String> cells, BigDecimal amount, Instruction row) {
    int skippedLine =
        followsUnlabelledTotal(header.getCell(cells, Column.CURRENCY)) ? unlabelledLine : 0;
    unlabelledLine = 0;
    previousAmount = amount;
    lastPaymentError = null;
    if (skippedLine > 0) {
      throw new IllegalArgumentException(
          "this payment follows line %d, which has only an amount and may be a payment too; complete that row, or start it with the label Total"
              .formatted(skippedLine));
    }
    String id = header.getCell(cells, Column.ID);
    if (LABEL.matcher(id).matches()) {
      throw new IllegalArgumentException(
          describeAmbiguity(
              cells, "give it another id than \"%s\", unless that is paid".formatted(id)));
    }
    TotalsDetector.Verdict verdict =
        detector.addPayment(new TotalsDetector.Payment(row, cells, amount));
    if (verdict != TotalsDetector.Verdict.PAYMENT && !hasControlTotal) {
      String error = describeAmbiguity(cells, CONFIRMATION_STEP);
      if (verdict == TotalsDetector.Verdict.TOTAL) {
        spool.addDeferredError(row, error);
      } else {
        lastPaymentError = error;
        lastPayment = row;
      }
    }
  }

  /**
   * Adds an error to the spool for each payment that has the sum of the others, and for the last
   * one if it may be a total with a wrong sum.
   */
  void checkWholeFile() {
    if (!hasControlTotal) {
      for (TotalsDetector.Payment payment : detector.listSumsOfOthers()) {
        spool.addDeferredError(
            payment.row(), describeAmbiguity(payment.cells(), CONFIRMATION_STEP));
      }
    }
    if (lastPayment != null && lastPaymentError != null) {
      spool.addDeferredError(lastPayment, lastPaymentError);
    }
  }

  /** A total of one currency may precede the rows of another. */
  private boolean followsUnlabelledTotal(String currency) {
    return unlabelledLine > 0
        && (unlabelledCurrency.isEmpty() || unlabelledCurrency.equalsIgnoreCase(currency));
  }

  private String describeAmbiguity(List<String> cells, String nextStep) {
    return "the row with amount=\"%s\" may be a row of totals, but has accounts; remove it or, if it is a payment, %s"
        .formatted(header.getCell(cells, Column.AMOUNT), nextStep);
  }

  private BigDecimal computeSum(List<String> cells) {
    String currency = header.getCell(cells, Column.CURRENCY).toUpperCase(Locale.ROOT);
    return currency.isEmpty()
        ? spool.computeControlTotal()
        : spool.getTotals().getOrDefault(currency, BigDecimal.ZERO);
  }

  private boolean hasAmount(List<String> cells, BigDecimal amount) {
    return SpreadsheetAmounts.hasValue(header.getCell(cells, Column.AMOUNT), separator, amount);
  }

  /** Returns the cells that are not empty, except those of {@code excludedColumns}. */
  private List<String> listOtherCells(List<String> cells, Column... excludedColumns) {
    return IntStream.range(0, cells.size())
        .filter(index -> !Arrays.asList(excludedColumns).contains(header.findColumn(index)))
        .mapToObj(index -> CsvHeader.stripSpace(cells.get(index)))
        .filter(cell -> !cell.isEmpty())
        .toList();
  }
}
