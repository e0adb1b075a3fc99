package io.kestrel.cli.file;

import static java.util.Objects.requireNonNull;

import io.kestrel.cli.common.TransferIdConverter;
import io.kestrel.cli.file.CsvHeader.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that parse, but may not say what their author meant. Errors are
 * IllegalArgumentExceptions.
 */
final class CsvRowValidator {
  private static final Map<Column, Pattern> PAYMENT_CELLS =
      Map.of(
          Column.FROM, Pattern.compile("[0-9]+"),
          Column.TO, Pattern.compile("[0-9]+"),
          Column.AMOUNT, Pattern.compile("[^\\p{L}0-9]*[0-9]\\P{L}*"),
          Column.CURRENCY, Pattern.compile("[A-Za-z]{3}"));

  /** The columns in which the start of a value is another valid value. */
  private static final Set<Column> TRUNCATABLE_COLUMNS =
      Set.of(Column.ID, Column.FROM, Column.TO, Column.AMOUNT);

  private static final int MAX_SHIFT = 3;

  private final CsvHeader header;
  private final String delimiter;
  private final SpreadsheetAmounts.@Nullable Separator decimalSeparator;

  CsvRowValidator(CsvHeader header, SpreadsheetAmounts.@Nullable Separator decimalSeparator) {
    this.header = header;
    this.delimiter = header.format().getDelimiterString();
    this.decimalSeparator = decimalSeparator;
  }

  /** Checks the header, or a record above it. */
  void validateTitle(List<String> cells) {
    if (resemblesPayment(cells) || isShiftedPayment(cells) || countPaymentLines(cells) > 0) {
      throw new IllegalArgumentException(
          "a payment is above the header or inside its quotes, expected only titles there; make the"
              + " header the first row");
    }
  }

  void validateRow(List<String> cells) {
    // Even an empty extra cell may mean that an unquoted 1,000.00 has shifted the row.
    if (cells.size() > header.names().size()) {
      throw new IllegalArgumentException(
          "the row has %d cells, expected the header's %d; quote a value that contains the delimiter, or remove the extra cell"
              .formatted(cells.size(), header.names().size()));
    }
    if (countPaymentLines(cells) > 1) {
      throw new IllegalArgumentException(
          "a quote (\") opens a cell that contains the next payment, expected one payment in a row;"
              + " remove the quote, or write it as \"\"\"\"");
    }
    if (cells.stream().anyMatch(cell -> cell.indexOf('\0') >= 0)) {
      throw new IllegalArgumentException(
          "a cell has NUL characters, as after an incomplete write, expected text; get the complete"
              + " file");
    }
    validateAmountBoundary(cells);
  }

  /** Rejects a row that is also valid if the comma after its amount is part of the amount. */
  private void validateAmountBoundary(List<String> cells) {
    int index = requireNonNull(header.indexes().get(Column.AMOUNT));
    if (!delimiter.equals(",") || index + 1 >= cells.size()) {
      return;
    }
    String joinedAmount = cells.get(index) + "," + cells.get(index + 1);
    if (!SpreadsheetAmounts.isNumber(joinedAmount, decimalSeparator)) {
      return;
    }
    List<String> joinedCells = new ArrayList<>(cells);
    joinedCells.remove(index + 1);
    boolean hasId =
        !header.hasColumn(Column.ID) || !header.getCell(joinedCells, Column.ID).isEmpty();
    if (hasId && countPaymentCells(joinedCells) == PAYMENT_CELLS.size()) {
      throw new IllegalArgumentException(
          "amount=\"%s\" and the next cell may be one amount; write \"%s\" in quotes, or give the amount decimals, such as %s.00"
              .formatted(cells.get(index), joinedAmount, cells.get(index)));
    }
  }

  /**
   * Checks that the file does not end inside its last row.
   *
   * @param isTerminated whether a line end or a closing quote follows the last cell
   */
  void validateLastRow(List<String> cells, boolean isTerminated, boolean hasControlTotal) {
    Column column = header.findColumn(cells.size() - 1);
    boolean isTruncatable =
        column != null
            && TRUNCATABLE_COLUMNS.contains(column)
            && !TransferIdConverter.isUuid(cells.getLast());
    if (cells.size() < header.names().size() && (isTruncatable || !isTerminated)) {
      throw new IllegalArgumentException(
          "the last row has %d cells, expected the header's %d, so the file may be truncated; get the complete file, or add the empty cells"
              .formatted(cells.size(), header.names().size()));
    }
    if (isTruncatable && !isTerminated && !(column == Column.AMOUNT && hasControlTotal)) {
      throw new IllegalArgumentException(
          "the file ends in %s=\"%s\" without a line end, so that value may be truncated; if it is complete, %sadd a line end"
              .formatted(
                  requireNonNull(column).getName(),
                  cells.getLast(),
                  column == Column.AMOUNT
                      ? "pass the sum of all amounts as --control-total, or "
                      : ""));
    }
  }

  /** Counts the payments that the record would be if its multi-line cells were not quoted. */
  private long countPaymentLines(List<String> cells) {
    if (cells.stream().noneMatch(CsvRowValidator::hasLineBreak)) {
      return 0;
    }
    return cells.stream()
        .map(cell -> hasLineBreak(cell) ? cell : cell.replace(delimiter, " "))
        .collect(Collectors.joining(delimiter))
        .lines()
        .map(line -> List.of(line.split(Pattern.quote(delimiter), -1)))
        .filter(line -> resemblesPayment(line) || containsPaymentCells(line))
        .count();
  }

  /** A missing cell or an unquoted delimiter moves the cells after it. */
  private boolean isShiftedPayment(List<String> cells) {
    List<String> shifted = new ArrayList<>(Collections.nCopies(MAX_SHIFT, ""));
    shifted.addAll(cells);
    return IntStream.rangeClosed(0, Math.min(2 * MAX_SHIFT, shifted.size()))
        .anyMatch(
            start ->
                countPaymentCells(shifted.subList(start, shifted.size())) == PAYMENT_CELLS.size());
  }

  /**
   * Returns whether a payment's cells occur in the header's order, with any others between them.
   */
  private boolean containsPaymentCells(List<String> cells) {
    List<Pattern> forms =
        header.indexes().entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .flatMap(column -> Stream.ofNullable(PAYMENT_CELLS.get(column.getKey())))
            .toList();
    int matchCount = 0;
    for (String cell : cells) {
      if (forms.get(matchCount).matcher(CsvHeader.stripSpace(cell)).matches()
          && ++matchCount == forms.size()) {
        return true;
      }
    }
    return false;
  }

  /** A payment with one invalid cell must not be skipped either. */
  private boolean resemblesPayment(List<String> cells) {
    return countPaymentCells(cells) >= PAYMENT_CELLS.size() - 1;
  }

  private long countPaymentCells(List<String> cells) {
    return PAYMENT_CELLS.entrySet().stream()
        .filter(form -> form.getValue().matcher(header.getCell(cells, form.getKey())).matches())
        .count();
  }

  private static boolean hasLineBreak(String cell) {
    return cell.contains("\n") || cell.contains("\r");
  }
}
