package io.kestrel.paymentfiles;

import io.kestrel.command.FieldParser;
import io.kestrel.paymentfiles.CsvHeader.Column;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CSV row that states the sum of the rows above it. It is checked, and never paid. */
final class TotalsRow {
  private static final Pattern LABEL =
      Pattern.compile("(?i)(grand )?(totals?|sum|summe|gesamt|totale|totaal):?");

  private TotalsRow() {}

  /**
   * Returns whether {@code cells} cannot be a payment, and either start with a label such as Total
   * or have nothing but an amount and a currency. A tool that sums every column fills the accounts
   * too.
   */
  static boolean isTotalsRow(CsvHeader header, List<String> cells) {
    boolean hasAccount =
        !header.getCell(cells, Column.FROM).isEmpty()
            || !header.getCell(cells, Column.TO).isEmpty();
    if (hasAccount && !header.getCell(cells, Column.CURRENCY).isEmpty()) {
      return false;
    }
    List<String> otherCells =
        IntStream.range(0, cells.size())
            .filter(index -> header.findColumn(index) != Column.AMOUNT)
            .filter(index -> header.findColumn(index) != Column.CURRENCY)
            .mapToObj(index -> CsvHeader.stripSpace(cells.get(index)))
            .filter(cell -> !cell.isEmpty())
            .toList();
    return otherCells.isEmpty() || LABEL.matcher(otherCells.getFirst()).matches();
  }

  /** Throws IllegalArgumentException unless the row has the sum of its currency, or of all. */
  static void validateSum(
      CsvHeader header,
      List<String> cells,
      SpreadsheetAmounts.@Nullable Separator separator,
      InstructionSpool spool) {
    String currency = header.getCell(cells, Column.CURRENCY).toUpperCase(Locale.ROOT);
    BigDecimal sum =
        currency.isEmpty()
            ? spool.computeControlTotal()
            : spool.getTotals().getOrDefault(currency, BigDecimal.ZERO);
    String amount = header.getCell(cells, Column.AMOUNT);
    if (!SpreadsheetAmounts.hasValue(amount, separator, sum)) {
      throw FieldParser.createError(
          "amount",
          amount,
          "the sum of the rows above, %s, since this is a row of totals; correct or remove it"
              .formatted(sum.toPlainString()));
    }
  }
}
