package io.kestrel.paymentfiles;

import io.kestrel.command.DurationConverter;
import io.kestrel.paymentfiles.iso20022.MessageKind;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.support.InputException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code transfer submit} for a payment file. */
public final class FileOptions {
  @Option(
      names = "--file",
      required = true,
      paramLabel = "FILE",
      description =
          "A CSV file with the columns id, from, to, amount and currency, or an ISO 20022 message"
              + " in *.xml: pacs.008, pacs.009, pacs.004, pacs.028, pacs.002, camt.056, camt.029 or"
              + " pain.013.")
  Path file;

  @Option(
      names = "--result-file",
      paramLabel = "FILE",
      description =
          "Where to write the answer, CSV or pacs.002. Default: NAME.result.csv or .xml beside the"
              + " file.")
  @Nullable Path resultFile;

  @Option(
      names = "--receipt-directory",
      paramLabel = "DIR",
      description = "Write receipts that 'kestrel receipt verify' checks offline.")
  @Nullable Path receiptDirectory;

  @Option(
      names = "--batch",
      paramLabel = "NAME",
      description =
          "For CSV without an id column: a name for this payment run. Under another name the rows"
              + " are paid again.")
  @Nullable String batchName;

  @Option(
      names = "--decimal-separator",
      paramLabel = "point|comma",
      description = "For CSV with amounts that can be read in two ways, such as 1,000.")
  SpreadsheetAmounts.@Nullable Separator decimalSeparator;

  @Option(
      names = "--control-total",
      paramLabel = "DECIMAL",
      description = "The expected sum of all amounts, whatever their currency, such as 1362.45.")
  @Nullable BigDecimal controlTotal;

  @Option(
      names = "--new-payment",
      paramLabel = "ID",
      description =
          "State that the held transaction with this UETR, TxId or transfer ID is no resend. It may"
              + " be repeated.")
  Set<String> newPayments = Set.of();

  /**
   * Saves a bank with recurring amounts its {@code --new-payment} options. It is off because it
   * pays a resend of an earlier release's payment again if no ID leads to that
   * (journal/bank-migration.md).
   */
  @Option(
      names = "--skip-history",
      description =
          "State that no form of this file ran before the bank's migration. No transaction is then"
              + " held for its EndToEndId, and a --batch name is checked faster.")
  boolean skipsHistory;

  @Option(
      names = "--unchanged",
      description =
          "State that a --batch file begins with the rows that version 0.1.0 or 0.2.0 ran,"
              + " unedited and in their order.")
  boolean isUnchanged;

  @Option(
      names = "--reserve-for",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "For a pacs.008 or pacs.009: hold each amount until the payee's bank answers, for at most"
              + " this time, such as 7s.")
  @Nullable Duration reservationDuration;

  @Option(
      names = "--match",
      description =
          "As the payee's bank: pay nothing, and compare the payer's pacs.008 or pacs.009 with the"
              + " credits, or ask for a credit's status with a pacs.028.")
  boolean isMatch;

  @Option(
      names = "--dry-run",
      description = "Validate the file and print its totals, with no connection.")
  boolean isDryRun;

  /**
   * Returns the options of a message that is not in a file. {@code isConfirmedNew} has the effect
   * of {@code --skip-history}.
   */
  public static FileOptions createForMessage(
      boolean isMatch, @Nullable Duration reservationDuration, boolean isConfirmedNew) {
    FileOptions options = new FileOptions();
    options.isMatch = isMatch;
    options.reservationDuration = reservationDuration;
    options.skipsHistory = isConfirmedNew;
    return options;
  }

  /**
   * Returns the clock for a message's dates and times. A match has the payer's, whose time zone can
   * be any.
   */
  Clock createMessageClock() {
    return Clock.system(isMatch ? ZoneOffset.MAX : ZoneId.systemDefault());
  }

  /**
   * Throws {@link InputException} for an option that does not apply to the input.
   *
   * @param kind null for a CSV file or a notice
   */
  void validateMode(@Nullable MessageKind kind) {
    boolean isCreditTransfer = kind != null && kind.isCreditTransfer();
    if (reservationDuration != null && (isMatch || !isCreditTransfer)) {
      throw new InputException(
          "a reservation needs a pacs.008 or a pacs.009, and excludes a match");
    }
    if (isMatch && !isCreditTransfer && kind != MessageKind.STATUS_REQUEST) {
      throw new InputException("a match needs a pacs.008, a pacs.009 or a pacs.028");
    }
    if (reservationDuration != null
        && (reservationDuration.toMillis() < 1
            || reservationDuration.toMillis() > Action.Reservation.MAX_DURATION_MILLIS)) {
      throw new InputException(
          "--reserve-for is %d ms, expected 1 ms to 30 days"
              .formatted(reservationDuration.toMillis()));
    }
  }

  public boolean isDryRun() {
    return isDryRun;
  }

  public boolean skipsHistory() {
    return skipsHistory;
  }

  public boolean isUnchanged() {
    return isUnchanged;
  }

  /** Returns whether the user states that {@code row} resends no payment that has other keys. */
  public boolean isNewPayment(Instruction row) {
    return skipsHistory || isNamedAsNew(row);
  }

  /** Returns whether {@code --new-payment} names {@code row}. */
  public boolean isNamedAsNew(Instruction row) {
    return newPayments.contains(row.transfer().id().toString())
        || newPayments.contains(row.transfer().id().toString().toUpperCase(Locale.ROOT))
        || (row.identifiers() instanceof Identifiers.Transaction transaction
            && !transaction.transactionId().isEmpty()
            && newPayments.contains(transaction.transactionId()));
  }
}
