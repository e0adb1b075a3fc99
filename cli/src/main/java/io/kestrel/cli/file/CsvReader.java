package io.kestrel.cli.file;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kestrel.cli.file.CsvHeader.Column;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.config.InputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the instructions of a CSV file. Columns that it does not know are never read. */
final class CsvReader {
  private static final int HEADER_SEARCH_CHARACTERS = 1 << 16;
  private static final Pattern REFERENCE =
      Pattern.compile("[ -~]{0," + Transfer.MAX_REFERENCE_BYTES + "}");
  private static final long SPREADSHEET_NUMBER_LIMIT =
      Math.powExact(10L, TransferIds.MAX_SPREADSHEET_DIGITS);

  private final @Nullable String batchName;
  private final SpreadsheetAmounts.@Nullable Separator decimalSeparator;

  /** With a batch name: how many rows had the content of the row with each first ID. */
  private final TransferIdMap occurrenceCounts = new TransferIdMap();

  CsvReader(@Nullable String batchName, SpreadsheetAmounts.@Nullable Separator decimalSeparator) {
    this.batchName = batchName;
    this.decimalSeparator = decimalSeparator;
  }

  ResultWriter.Factory readInstructions(RecordLimitInputStream input, InstructionSpool spool)
      throws IOException {
    Reader text = decodeText(input);
    CsvHeader header = readHeader(text);
    CSVParser parser = header.format().parse(text);
    Iterator<CSVRecord> records = parser.iterator();
    while (true) {
      input.startRecord();
      int line = Math.toIntExact(parser.getCurrentLineNumber() + 1);
      try {
        if (!records.hasNext()) {
          return output -> new CsvResultWriter(output, header.format().getDelimiterString());
        }
      } catch (UncheckedIOException exception) {
        throw spool.createFailure(
            line,
            "invalid CSV; check the row's quotes: "
                + requireNonNull(exception.getCause()).getMessage());
      }
      CSVRecord record = records.next();
      if (record.getRecordNumber() > header.recordNumber() && !isBlank(record)) {
        spool.addInstruction(line, () -> parseRow(header, record, line));
      }
    }
  }

  /** Every column that is read is ASCII, so a legacy code page only garbles those that are not. */
  private static Reader decodeText(InputStream input) throws IOException {
    BOMInputStream bytes =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return new BufferedReader(
        new InputStreamReader(
            bytes, bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : UTF_8));
  }

  private CsvHeader readHeader(Reader text) throws IOException {
    char[] prefix = new char[HEADER_SEARCH_CHARACTERS];
    text.mark(prefix.length + 1);
    CsvHeader header = CsvHeader.findHeader(new String(prefix, 0, IOUtils.read(text, prefix)));
    text.reset();
    if (header.hasColumn(Column.ID) && batchName != null) {
      throw new InputException(
          "the file has an id column, which identifies its rows; omit --batch");
    }
    if (!header.hasColumn(Column.ID) && batchName == null) {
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

  private Instruction parseRow(CsvHeader header, CSVRecord record, int line) {
    // Even an empty extra cell may mean that an unquoted 1,000.00 has shifted the row.
    if (record.size() > header.names().size()) {
      throw new IllegalArgumentException(
          "the row has %d cells, expected the header's %d; quote a value that contains the delimiter, or remove the extra cell"
              .formatted(record.size(), header.names().size()));
    }
    long payerAccount = FieldParser.parseAccount("from", header.getCell(record, Column.FROM));
    long payeeAccount = FieldParser.parseAccount("to", header.getCell(record, Column.TO));
    String currency =
        FieldParser.parseCurrency("currency", header.getCell(record, Column.CURRENCY));
    long amount =
        SpreadsheetAmounts.parseAmount(
            header.getCell(record, Column.AMOUNT), currency, decimalSeparator);
    String reference = header.getCell(record, Column.LEDGER_REFERENCE);
    if (!REFERENCE.matcher(reference).matches()) {
      throw FieldParser.createError(
          "ledger_reference",
          reference,
          "at most %d printable ASCII characters".formatted(Transfer.MAX_REFERENCE_BYTES));
    }
    String idText = header.getCell(record, Column.ID);
    UUID id =
        batchName == null
            ? TransferIds.deriveFromColumn(idText)
            : deriveBatchId(batchName, payerAccount, payeeAccount, amount, currency);
    return new Instruction(
        line,
        new Transfer(
            id, payerAccount, payeeAccount, amount, currency, reference.getBytes(US_ASCII)),
        List.of(idText));
  }

  /** Numbers identical rows, so each is paid once and their order in the file does not matter. */
  private UUID deriveBatchId(
      String name, long payerAccount, long payeeAccount, long amount, String currency) {
    if (Math.max(amount, Math.max(payerAccount, payeeAccount)) >= SPREADSHEET_NUMBER_LIMIT) {
      throw new IllegalArgumentException(
          "an account or the amount has over %d digits, which a spreadsheet would round into a new payment; use an id column instead of --batch"
              .formatted(TransferIds.MAX_SPREADSHEET_DIGITS));
    }
    UUID firstId =
        TransferIds.deriveFromBatch(name, payerAccount, payeeAccount, amount, currency, 1);
    int occurrence = occurrenceCounts.getValue(firstId) + 1;
    occurrenceCounts.putValue(firstId, occurrence);
    return occurrence == 1
        ? firstId
        : TransferIds.deriveFromBatch(
            name, payerAccount, payeeAccount, amount, currency, occurrence);
  }
}
