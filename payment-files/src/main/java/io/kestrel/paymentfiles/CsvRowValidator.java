package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.PaymentKeys;
import io.kestrel.paymentfiles.CsvHeader.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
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
          Column.FROM, CsvReader.ACCOUNT,
          Column.TO, CsvReader.ACCOUNT,
          Column.AMOUNT, SpreadsheetAmounts.POSSIBLE_AMOUNT,
          Column.CURRENCY, Pattern.compile("[A-Za-z]{3}"));

  /** The columns in which the start of a value is another valid value. */
  private static final Set<Column> TRUNCATABLE_COLUMNS =
      Set.of(Column.ID, Column.FROM, Column.TO, Column.AMOUNT, Column.LEDGER_REFERENCE);

  private static final int MAX_SHIFT = 3;

  /** The most commas of an amount that fits a long, with groups of two digits. */
  private static final int MAX_COMMA_COUNT = 9;

  /** A digit group or the decimals of an amount, and the text after them. */
  private static final Pattern AMOUNT_END =
      Pattern.compile("([0-9]++(?:\\.[0-9]++)?+)(?![./:-][0-9])(.*)", Pattern.DOTALL);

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

  /** Rejects a row that is also valid, with another amount, if a comma is part of a number. */
  private void validateAmountBoundary(List<String> cells) {
    if (!delimiter.equals(",")) {
      return;
    }
    int amountIndex = requireNonNull(header.indexes().get(Column.AMOUNT));
    // A row that omits cells has room for a shift, so any number in it is suspect.
    boolean isShort = cells.size() < header.names().size();
    for (int index = isShort ? 0 : amountIndex; index <= amountIndex; index++) {
      if (index == amountIndex || header.findColumn(index) == null) {
        validateNumberBoundary(cells, index, isShort);
      }
    }
  }

  private void validateNumberBoundary(List<String> cells, int index, boolean isShort) {
    for (int last = index + 1; last < cells.size() && last <= index + MAX_COMMA_COUNT; last++) {
      Matcher end = AMOUNT_END.matcher(cells.get(last));
      if (!end.matches()) {
        return;
      }
      List<String> joinedCells = new ArrayList<>(cells);
      joinedCells.subList(index + 1, last + 1).clear();
      String number =
          CsvHeader.stripSpace(String.join(",", cells.subList(index, last))) + "," + end.group(1);
      boolean isNumber =
          isShort
              ? SpreadsheetAmounts.isNumber(number, null)
              : SpreadsheetAmounts.isNumber(number, decimalSeparator)
                  && SpreadsheetAmounts.mayFollowAmount(
                      end.group(2), header.getCell(joinedCells, Column.CURRENCY));
      boolean hasId =
          !header.hasColumn(Column.ID) || !header.getCell(joinedCells, Column.ID).isEmpty();
      if (isNumber && hasId && countPaymentCells(joinedCells) == PAYMENT_CELLS.size()) {
        String joinedText = String.join(",", cells.subList(index, last + 1));
        throw new IllegalArgumentException(
            header.findColumn(index) == Column.AMOUNT
                ? "amount=\"%s\" and the next cell may be one amount; write \"%s\" in quotes, or give the amount decimals, such as %s.00"
                    .formatted(cells.get(index), number, cells.get(index))
                : "the row lacks cells, and %s may be one value that has shifted the amount; write it in quotes, or add the empty cells"
                    .formatted(joinedText));
      }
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
            && !(column == Column.ID
                && cells.getLast().contains("-")
                && PaymentKeys.findUuid(cells.getLast()) != null);
    if (cells.size() < header.names().size() && (isTruncatable || !isTerminated)) {
      throw new IllegalArgumentException(
          "the last row has %d cells, expected the header's %d, so the file may be truncated; get the complete file, or add the empty cells"
              .formatted(cells.size(), header.names().size()));
    }
    if (isTruncatable && !isTerminated && !(column == Column.AMOUNT && hasControlTotal)) {
      throw new IllegalArgumentException(
          describeTruncation(
              requireNonNull(column).getName(),
              cells.getLast(),
              column == Column.AMOUNT
                  ? "pass the sum of all amounts as --control-total, or "
                  : ""));
    }
  }

  /**
   * Returns the error for a file that has no line end after {@code cells} if they end in a detail,
   * or null.
   */
  @Nullable String findTruncatedDetail(List<String> cells) {
    int index = cells.size() - 1;
    return index < header.names().size() && header.findColumn(index) == null
        ? describeTruncation(header.names().get(index), cells.getLast(), "")
        : null;
  }

  private static String describeTruncation(String name, String value, String otherStep) {
    return "the file ends in %.70s=\"%.70s\" without a line end, so that value may be truncated; if it is complete, %sadd a line end"
        .formatted(name, value, otherStep);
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
