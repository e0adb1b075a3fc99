package io.kestrel.paymentfiles;

import io.kestrel.command.FieldParser;
import io.kestrel.paymentfiles.CsvHeader.Column;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one CSV file that state the sum of the rows above them. They are checked, and
 * never paid. Errors are IllegalArgumentExceptions.
 */
final class TotalsRow {
  private static final String LABEL_WORD =
      "(?:sub|zwischen|gesamt|end)?(?:totals?|totale|totaal|totaux|sum|summe|suma|soma|gesamt)";
  private static final Pattern LABEL = Pattern.compile("(?i)(grand )?" + LABEL_WORD + ":?");

  /** Also finds a label with other words, such as "Total EUR", which a payee's name can be too. */
  private static final Pattern POSSIBLE_LABEL =
      Pattern.compile("(?i)(?<!\\p{L})" + LABEL_WORD + "(?!\\p{L})");

  private final CsvHeader header;
  private final SpreadsheetAmounts.@Nullable Separator separator;
  private final InstructionSpool spool;

  /** The line of a row of totals that may be a payment, and has none after it so far, or 0. */
  private int unlabelledLine;

  private boolean hasPaymentWithText;
  private BigDecimal previousAmount = BigDecimal.ZERO;

  TotalsRow(
      CsvHeader header, SpreadsheetAmounts.@Nullable Separator separator, InstructionSpool spool) {
    this.header = header;
    this.separator = separator;
    this.spool = spool;
  }

  /**
   * Returns whether {@code cells} cannot be a payment, and either start with a label such as Total
   * or have nothing but an amount and a currency. A tool that sums every column fills the accounts
   * too.
   */
  boolean isTotalsRow(List<String> cells) {
    boolean hasAccount =
        !header.getCell(cells, Column.FROM).isEmpty()
            || !header.getCell(cells, Column.TO).isEmpty();
    if (hasAccount && !header.getCell(cells, Column.CURRENCY).isEmpty()) {
      return false;
    }
    List<String> otherCells = listOtherCells(cells, Column.AMOUNT, Column.CURRENCY);
    return otherCells.isEmpty() || LABEL.matcher(otherCells.getFirst()).matches();
  }

  /** Checks that a row of totals has the sum of its currency, or of all. */
  void validateSum(List<String> cells, int line) {
    // Empty cells may stand for those of the row above.
    if (listOtherCells(cells, Column.AMOUNT, Column.CURRENCY).isEmpty()
        && hasAmount(cells, previousAmount)) {
      unlabelledLine = line;
    }
    BigDecimal sum = computeSum(cells);
    if (!hasAmount(cells, sum)) {
      throw FieldParser.createError(
          "amount",
          header.getCell(cells, Column.AMOUNT),
          "the sum of the rows above, %s, since this is a row of totals; correct or remove it"
              .formatted(sum.toPlainString()));
    }
  }

  /** Checks that a row with accounts and a currency has no second reading as a row of totals. */
  void validatePayment(List<String> cells, BigDecimal amount) {
    int skippedLine = unlabelledLine;
    unlabelledLine = 0;
    if (skippedLine > 0) {
      throw new IllegalArgumentException(
          "this payment follows line %d, which has only an amount and may be a payment too; complete that row, or start it with the label Total"
              .formatted(skippedLine));
    }
    List<String> texts =
        listOtherCells(cells, Column.AMOUNT, Column.CURRENCY, Column.FROM, Column.TO);
    // After one payment, an equal amount is too common to be evidence.
    boolean mayBeLabelled =
        texts.isEmpty()
            ? hasPaymentWithText && spool.getInstructionCount() > 1
            : texts.stream().anyMatch(text -> LABEL.matcher(text).matches())
                || (spool.getInstructionCount() > 1
                    && texts.stream().anyMatch(text -> POSSIBLE_LABEL.matcher(text).find()));
    hasPaymentWithText |= !texts.isEmpty();
    previousAmount = amount;
    String id = header.getCell(cells, Column.ID);
    boolean hasLabelAsId = LABEL.matcher(id).matches();
    if (hasLabelAsId
        || (mayBeLabelled
            && (hasAmount(cells, computeSum(cells))
                || hasAmount(cells, spool.computeControlTotal())))) {
      throw new IllegalArgumentException(
          "the row with amount=\"%s\" may be a row of totals, but has accounts; remove it or, if it is a payment, %s"
              .formatted(
                  header.getCell(cells, Column.AMOUNT),
                  hasLabelAsId
                      ? "give it another id than \"%s\", unless that is paid".formatted(id)
                      : "make it the first row"));
    }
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
