package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import io.kestrel.paymentfiles.CsvHeader.Column;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the instructions of a CSV file. Columns that it does not know are only hashed. */
final class CsvReader {
  private static final int HEADER_SEARCH_CHARACTERS = 1 << 16;
  private static final Pattern REFERENCE =
      Pattern.compile("[ -~]{0," + Transfer.MAX_REFERENCE_BYTES + "}");

  /** A double may have rounded a number of over 15 digits, and 2.000 may be two thousand. */
  private static final Pattern FLOATING_POINT_INTEGER = Pattern.compile("([0-9]{1,15})[.,]00?");

  /** Every spelling that {@link #parseAccount} accepts. */
  static final Pattern ACCOUNT = Pattern.compile("[0-9]+|" + FLOATING_POINT_INTEGER.pattern());

  /** Remembers how the text ends, which the parser does not report. */
  private static final class LastCharacterReader extends FilterReader {
    private char lastCharacter;

    LastCharacterReader(Reader input) {
      super(input);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = super.read(buffer, offset, length);
      if (count > 0) {
        lastCharacter = buffer[offset + count - 1];
      }
      return count;
    }

    boolean isLastCellTerminated() {
      return lastCharacter == '\n' || lastCharacter == '\r' || lastCharacter == '"';
    }
  }

  private final FallbackDecoder decoder = new FallbackDecoder();
  private final @Nullable NamedBatch batch;
  private final SpreadsheetAmounts.@Nullable Separator decimalSeparator;
  private final boolean hasControlTotal;

  CsvReader(
      @Nullable NamedBatch batch,
      SpreadsheetAmounts.@Nullable Separator decimalSeparator,
      boolean hasControlTotal) {
    this.batch = batch;
    this.decimalSeparator = decimalSeparator;
    this.hasControlTotal = hasControlTotal;
  }

  ResultWriter.Factory readInstructions(RecordLimitInputStream input, InstructionSpool spool)
      throws IOException {
    LastCharacterReader characters = new LastCharacterReader(decodeText(input));
    Reader text = new BufferedReader(characters);
    CsvHeader header = readHeader(text);
    CsvRowValidator validator = new CsvRowValidator(header, decimalSeparator);
    TotalsRow totals = new TotalsRow(header, decimalSeparator, spool, hasControlTotal);
    CSVParser parser = header.format().parse(text);
    Iterator<CSVRecord> records = parser.iterator();
    CSVRecord lastRow = null;
    int lastLine = 0;
    while (true) {
      input.startRecord();
      int line = Math.toIntExact(parser.getCurrentLineNumber() + 1);
      if (!hasNextRecord(records, spool, line)) {
        break;
      }
      CSVRecord record = records.next();
      List<String> cells = Arrays.asList(record.values());
      if (record.getRecordNumber() <= header.recordNumber()) {
        spool.runCheck(line, () -> validator.validateTitle(cells));
      } else if (!isBlank(record)) {
        if (spool.runCheck(line, () -> validator.validateRow(cells))) {
          addRow(header, totals, cells, line, spool);
        }
        lastRow = record;
        lastLine = line;
      }
    }
    totals.checkWholeFile();
    if (lastRow != null) {
      List<String> cells = lastRow.toList();
      boolean isTerminated =
          lastRow.getRecordNumber() < parser.getRecordNumber() || characters.isLastCellTerminated();
      spool.runCheck(
          lastLine, () -> validator.validateLastRow(cells, isTerminated, hasControlTotal));
      String error = isTerminated ? null : validator.findTruncatedDetail(cells);
      if (batch != null && error != null) {
        batch.setTruncationError(InstructionSpool.formatError(lastLine, error));
      }
    }
    return output -> new CsvResultWriter(output, header.format().getDelimiterString());
  }

  private void addRow(
      CsvHeader header, TotalsRow totals, List<String> cells, int line, InstructionSpool spool)
      throws IOException {
    if (totals.isTotalsRow(cells)) {
      spool.runCheck(line, () -> totals.validateSum(cells, line));
    } else {
      spool.addInstruction(
          line,
          () -> {
            Instruction row = parseRow(header, cells, line);
            totals.validatePayment(
                cells,
                new BigDecimal(Amounts.format(row.transfer().amount(), row.transfer().currency())),
                row);
            return row;
          });
    }
  }

  private static boolean hasNextRecord(
      Iterator<CSVRecord> records, InstructionSpool spool, int line) {
    try {
      return records.hasNext();
    } catch (UncheckedIOException exception) {
      throw spool.createFailure(
          line,
          "invalid CSV; check the row's quotes: "
              + requireNonNull(exception.getCause()).getMessage());
    }
  }

  /** Every column that is read is ASCII, so a legacy code page only garbles those that are not. */
  private Reader decodeText(InputStream input) throws IOException {
    BOMInputStream bytes =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return bytes.hasBOM() && !bytes.hasBOM(ByteOrderMark.UTF_8)
        ? new InputStreamReader(bytes, Charset.forName(bytes.getBOMCharsetName()))
        : new InputStreamReader(bytes, decoder);
  }

  private CsvHeader readHeader(Reader text) throws IOException {
    char[] prefix = new char[HEADER_SEARCH_CHARACTERS];
    text.mark(prefix.length + 1);
    CsvHeader header = CsvHeader.findHeader(new String(prefix, 0, IOUtils.read(text, prefix)));
    text.reset();
    if (header.hasColumn(Column.ID) && batch != null) {
      throw new InputException(
          "the file has an id column, which identifies its rows; omit --batch");
    }
    if (!header.hasColumn(Column.ID) && batch == null) {
      throw new InputException(
          "the header has no id column, which keeps a repeated run from paying twice; add one with"
              + " a value that is unique for the bank, or name this payment run with --batch, such"
              + " as --batch payroll-2027-01");
    }
    return header;
  }

  private static boolean isBlank(CSVRecord record) {
    for (String cell : record.values()) {
      if (!CsvHeader.stripSpace(cell).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static long parseAccount(CsvHeader header, List<String> cells, Column column) {
    String text = header.getCell(cells, column);
    Matcher number = FLOATING_POINT_INTEGER.matcher(text);
    return FieldParser.parseAccount(column.getName(), number.matches() ? number.group(1) : text);
  }

  private Instruction parseRow(CsvHeader header, List<String> cells, int line) {
    long payerAccount = parseAccount(header, cells, Column.FROM);
    long payeeAccount = parseAccount(header, cells, Column.TO);
    String currency = FieldParser.parseCurrency("currency", header.getCell(cells, Column.CURRENCY));
    long amount =
        SpreadsheetAmounts.parseAmount(
            header.getCell(cells, Column.AMOUNT), currency, decimalSeparator);
    String reference = header.getCell(cells, Column.LEDGER_REFERENCE);
    if (!REFERENCE.matcher(reference).matches()) {
      throw FieldParser.createError(
          "ledger_reference",
          reference,
          "at most %d printable ASCII characters".formatted(Transfer.MAX_REFERENCE_BYTES));
    }
    String idText = header.getCell(cells, Column.ID);
    Transfer content =
        new Transfer(
            TransferIds.NO_ID,
            payerAccount,
            payeeAccount,
            amount,
            currency,
            reference.getBytes(US_ASCII));
    RowDetails details =
        RowDetails.createForCsv(
            header.listDetails(cells, decoder::normalizeText),
            header.listDetails(cells, FallbackDecoder::toLegacyText));
    if (batch != null) {
      return batch.addRow(line, content, details);
    }
    return new Instruction(
        line,
        TransferIds.replaceId(content, TransferIds.deriveFromColumn(idText)),
        new Identifiers.CsvRow(idText),
        details,
        0);
  }
}
