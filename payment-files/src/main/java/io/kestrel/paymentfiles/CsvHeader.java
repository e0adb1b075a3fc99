package io.kestrel.paymentfiles;

import io.kestrel.support.InputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * The header row of a CSV file, which also decides the delimiter.
 *
 * @param recordNumber from 1; the records before it are titles
 */
record CsvHeader(
    CSVFormat format, long recordNumber, List<String> names, Map<Column, Integer> indexes) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_RECORD_NUMBER = 50;
  private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[\\h\\v_-]");

  enum Column {
    ID("id", "transferid"),
    FROM("from", "payeraccount"),
    TO("to", "payeeaccount"),
    AMOUNT("amount"),
    CURRENCY("currency"),
    LEDGER_REFERENCE("ledgerreference");

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> spellings;

    Column(String... spellings) {
      this.spellings = List.of(spellings);
    }

    boolean isRequired() {
      return this != ID && this != LEDGER_REFERENCE;
    }

    boolean hasName(String name) {
      return spellings.contains(
          IGNORED_CHARACTERS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT));
    }

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Finds the header in {@code prefix}, the start of a file, or throws {@link InputException}. */
  static CsvHeader findHeader(String prefix) throws IOException {
    List<Column> fewestMissing = findMissingColumns(List.of());
    for (char delimiter : DELIMITERS) {
      CSVFormat format =
          CSVFormat.RFC4180
              .builder()
              .setDelimiter(delimiter)
              .setIgnoreSurroundingSpaces(true)
              .get();
      for (CSVRecord record : readFirstRecords(prefix, format)) {
        List<Column> missing = findMissingColumns(record.toList());
        if (missing.isEmpty()) {
          return new CsvHeader(
              format, record.getRecordNumber(), record.toList(), indexColumns(record.toList()));
        }
        fewestMissing = missing.size() < fewestMissing.size() ? missing : fewestMissing;
      }
    }
    throw new InputException(
        "no header row has the columns %s, expected a header such as id,from,to,amount,currency in the first %d rows; save a workbook as CSV, and name a pacs.008 file *.xml"
            .formatted(fewestMissing.stream().map(Column::getName).toList(), MAX_RECORD_NUMBER));
  }

  /** A wrong delimiter or the end of the prefix may break the quoting; the rows before it count. */
  private static List<CSVRecord> readFirstRecords(String prefix, CSVFormat format)
      throws IOException {
    List<CSVRecord> records = new ArrayList<>();
    try (CSVParser parser = CSVParser.parse(prefix, format)) {
      parser.stream().limit(MAX_RECORD_NUMBER).forEach(records::add);
    } catch (UncheckedIOException _) {
      return records;
    }
    return records;
  }

  private static List<Column> findMissingColumns(List<String> names) {
    return Stream.of(Column.values())
        .filter(column -> column.isRequired() && names.stream().noneMatch(column::hasName))
        .toList();
  }

  private static Map<Column, Integer> indexColumns(List<String> names) {
    Map<Column, Integer> indexes = new EnumMap<>(Column.class);
    for (Column column : Column.values()) {
      for (int index = 0; index < names.size(); index++) {
        if (column.hasName(names.get(index)) && indexes.put(column, index) != null) {
          throw new InputException(
              "the header has the column %s twice; rename or remove one"
                  .formatted(column.getName()));
        }
      }
    }
    return indexes;
  }

  boolean hasColumn(Column column) {
    return indexes.containsKey(column);
  }

  /** Returns a cell without the space around it, or "" if the file or the row lacks it. */
  String getCell(List<String> cells, Column column) {
    Integer index = indexes.get(column);
    return index == null || index >= cells.size() ? "" : stripSpace(cells.get(index));
  }

  /** Returns the column at {@code index}, or null if it has details such as a name. */
  @Nullable Column findColumn(int index) {
    return indexes.entrySet().stream()
        .filter(entry -> entry.getValue() == index)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /** Returns the cells that are not part of the transfer. */
  List<Detail> listDetails(List<String> cells, UnaryOperator<String> converter) {
    return IntStream.range(0, cells.size())
        .filter(index -> !indexes.containsValue(index))
        .mapToObj(
            index ->
                new Detail(
                    converter.apply(names.get(index)),
                    stripSpace(converter.apply(cells.get(index)))))
        .toList();
  }

  /** Strips no-break spaces too, which arrive with text that is pasted into a cell. */
  static String stripSpace(String cell) {
    return cell.replace('\u00a0', ' ').strip();
  }
}
