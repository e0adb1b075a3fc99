package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Derives the IDs of a CSV file that has {@code --batch} instead of an id column. */
public final class NamedBatch {
  private static final long SPREADSHEET_NUMBER_LIMIT =
      Math.powExact(10L, PaymentKeys.MAX_NUMBER_DIGITS);

  private final String name;

  /** How many rows have the content of the row with each first ID. */
  private final TransferIdMap occurrenceCounts = new TransferIdMap();

  private long rowsHash;
  private boolean hasDetails;
  private boolean hasTrailingZeros;
  private @Nullable String truncationError;

  NamedBatch(String name) {
    this.name = name.strip().toUpperCase(Locale.ROOT);
  }

  /** Returns the name in upper case. */
  public String getName() {
    return name;
  }

  /**
   * Numbers rows with equal content in the file's order, until {@link OccurrenceAssignment} runs.
   */
  Instruction addRow(int line, Transfer content, RowDetails details) {
    if (Math.max(content.amount(), Math.max(content.payerAccount(), content.payeeAccount()))
        >= SPREADSHEET_NUMBER_LIMIT) {
      throw new IllegalArgumentException(
          "an account or the amount has over %d digits, which a spreadsheet would round into a new payment; use an id column instead of --batch"
              .formatted(PaymentKeys.MAX_NUMBER_DIGITS));
    }
    UUID firstId = deriveId(content, 1);
    int occurrence = occurrenceCounts.incrementValue(firstId);
    UUID id = occurrence == 1 ? firstId : deriveId(content, occurrence);
    Instruction row =
        new Instruction(
            line, TransferIds.replaceId(content, id), new Identifiers.CsvRow(""), details, 0);
    rowsHash += hashRow(row);
    hasDetails |= !details.canonicalText().isEmpty();
    hasTrailingZeros |= details.hasTrailingZeros();
    return row;
  }

  /** Returns a hash of everything that {@code row} states. */
  static long hashRow(Instruction row) {
    return TransferIds.computeHash(
        "batch-row",
        String.join(
            ";",
            TransferIds.formatContent(row.transfer()),
            row.details().canonicalText(),
            Long.toString(row.details().fractionsHash()),
            new String(row.transfer().reference(), US_ASCII)));
  }

  /** Returns a hash of all rows that ignores their order. */
  long getRowsHash() {
    return rowsHash;
  }

  /** Returns false for a file that a spreadsheet may have saved, which drops those zeros. */
  boolean hasTrailingZeros() {
    return hasTrailingZeros;
  }

  /** Returns why the file may be truncated inside its last detail, or null. */
  @Nullable String getTruncationError() {
    return truncationError;
  }

  void setTruncationError(String error) {
    truncationError = error;
  }

  public boolean hasDetails() {
    return hasDetails;
  }

  public UUID deriveId(Transfer content, int occurrence) {
    return TransferIds.deriveFromBatch(name, TransferIds.formatContent(content), occurrence);
  }

  /** Returns how many rows have the accounts, amount and currency of {@code content}. */
  public int getRowCount(Transfer content) {
    return getRowCount(TransferIds.formatContent(content));
  }

  /** {@code content} is from {@link TransferIds#formatContent}. */
  public int getRowCount(String content) {
    int rowCount = occurrenceCounts.getValue(TransferIds.deriveFromBatch(name, content, 1));
    return rowCount == TransferIdMap.ABSENT ? 0 : rowCount;
  }
}
