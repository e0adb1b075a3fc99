package io.kestrel.paymentfiles;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.io.Writer;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** Writes results as CSV, with the delimiter of the submitted file. */
final class CsvResultWriter implements ResultWriter {
  /** A spreadsheet with another list separator starts a cell after any of these delimiters. */
  private static final Pattern FORMULA_START =
      Pattern.compile("(^|[,;|\"\\t\\r\\n])(?=\\s*[=+@-])");

  private final CSVPrinter printer;

  CsvResultWriter(Writer output, String delimiter) throws IOException {
    printer =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter)
            .setRecordSeparator('\n')
            .get()
            .print(output);
    printer.printRecord(
        "line",
        "id",
        "status",
        "detail",
        "from",
        "to",
        "amount",
        "currency",
        "transfer_id",
        "position",
        "time",
        "receipt_file");
  }

  @Override
  public void writeResult(InstructionResult result) throws IOException {
    Instruction instruction = result.instruction();
    Transfer transfer = instruction.transfer();
    Optional<TransferReceipt> receipt = result.findOwnReceipt();
    printer.printRecord(
        instruction.line(),
        escapeFormulas(((Identifiers.CsvRow) instruction.identifiers()).id()),
        result.status().getName(),
        escapeFormulas(result.detail()),
        transfer.payerAccount(),
        transfer.payeeAccount(),
        Amounts.format(transfer.amount(), transfer.currency()),
        transfer.currency(),
        result.getTransferId().equals(TransferIds.NO_ID) && receipt.isEmpty()
            ? ""
            : result.getTransferId(),
        receipt.map(TransferReceipt::getPosition).orElse(null),
        receipt.map(InstructionResult::getChainTime).orElse(null),
        result.receiptFileName());
  }

  private static String escapeFormulas(String text) {
    return FORMULA_START.matcher(text).replaceAll("$1'");
  }
}
