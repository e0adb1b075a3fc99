package io.kestrel.cli.client;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.TransferIdConverter;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.OutcomeView;
import io.kestrel.command.view.TransferView;
import io.kestrel.paymentfiles.FileOptions;
import io.kestrel.paymentfiles.PaymentFile;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "submit",
    description = {
      "Submit a transfer or a payment file, and verify the receipts.",
      "The exit code is 0 only if all money moved. Repeating the command with the same --id or"
          + " --file is safe."
    },
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  kestrel transfer submit --from 101 --to 201 --amount 12.50 --currency EUR",
      "  kestrel transfer submit --file payments.csv --receipt-directory receipts"
    })
final class TransferSubmitCommand implements Callable<Integer> {
  private static final List<String> REQUIRED_OPTIONS =
      List.of("--from", "--to", "--amount", "--currency");
  private static final List<String> OPTIONAL_OPTIONS =
      List.of("--id", "--reference", "--receipt-file");

  /** What the JVM makes of an argument's bytes above 127 in the POSIX locale, as under cron. */
  private static final String REPLACEMENT_CHARACTER = "\uFFFD";

  @Spec private CommandSpec command;

  @Option(names = "--from", paramLabel = "ACCOUNT", description = "The payer.")
  private long payerAccount;

  @Option(names = "--to", paramLabel = "ACCOUNT", description = "The payee.")
  private long payeeAccount;

  @Option(names = "--amount", paramLabel = "DECIMAL", description = "Such as 12.50.")
  private String amount;

  @Option(names = "--currency", paramLabel = "CODE", description = "Such as EUR.")
  private String currency;

  @Option(
      names = "--id",
      paramLabel = "UUID",
      converter = TransferIdConverter.class,
      description = "The transfer ID, which is recorded at most once. Default: a random one.")
  private @Nullable UUID id;

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "An identifier of up to 140 bytes. Never personal data: it is kept for ever.")
  private String reference = "";

  @Mixin private ReceiptFileOption receiptFile;

  @ArgGroup(exclusive = false, heading = "%nFor a payment file:%n")
  private @Nullable FileOptions fileOptions;

  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return fileOptions == null ? submitTransfer() : submitFile(fileOptions);
  }

  private int submitFile(FileOptions options) throws IOException, InterruptedException {
    List<String> excess =
        Stream.concat(REQUIRED_OPTIONS.stream(), OPTIONAL_OPTIONS.stream())
            .filter(this::hasOption)
            .toList();
    if (!excess.isEmpty()) {
      throw new InputException(
          "%s describe one transfer, and cannot be combined with --file".formatted(excess));
    }
    try (PaymentFile file = PaymentFile.read(options)) {
      if (options.isDryRun()) {
        file.printTotals(output);
        return ExitCode.OK;
      }
      try (ProfileConnection connection = connectionOptions.openConnection()) {
        return file.submit(
                connection.getBank(),
                connection.getNetworkId(),
                connection.getProfile().stateFile(),
                receiptFile.isSelfContained(),
                output)
            ? ExitCode.OK
            : ExitCode.SOFTWARE;
      }
    }
  }

  private boolean hasOption(String name) {
    return command.commandLine().getParseResult().hasMatchedOption(name);
  }

  private int submitTransfer() throws IOException {
    List<String> missing = REQUIRED_OPTIONS.stream().filter(name -> !hasOption(name)).toList();
    if (!missing.isEmpty()) {
      throw new InputException(
          "missing options %s; or pass --file to submit a payment file".formatted(missing));
    }
    Transfer transfer = createTransfer();
    receiptFile.checkWritable();
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      BankClient bank = connection.getBank();
      if (id == null) {
        // If this process dies, the ID is the only way to learn the outcome.
        output.printProgress("Submitting with --id " + transfer.id());
      }
      // The submission has its own deadline. A second timer could end the command with no outcome.
      Outcome outcome = bank.submit(transfer).join();
      output.printOutcome(
          OutcomeView.create(transfer.id(), outcome), formatOutcome(transfer.id(), outcome));
      if (outcome instanceof Outcome.Saved(TransferReceipt receipt)) {
        writeReceipt(connection, receipt);
        return receipt.getResult() == ResultCode.OK ? ExitCode.OK : ExitCode.SOFTWARE;
      }
      return ExitCode.SOFTWARE;
    }
  }

  /** The outcome is final, so an error here must not change the exit code. */
  private void writeReceipt(ProfileConnection connection, TransferReceipt receipt) {
    try {
      receiptFile.writeReceipt(connection, receipt);
    } catch (IOException | CommandFailure exception) {
      output.printProgress(
          "warning: the transfer is saved, but its receipt file is not: %s; export it with 'kestrel transfer get --id %s --receipt-file FILE'"
              .formatted(exception.getMessage(), receipt.getTransfer().id()));
    }
  }

  private Transfer createTransfer() {
    if (reference.contains(REPLACEMENT_CHARACTER)) {
      throw new InputException(
          "--reference has bytes that the locale cannot decode, expected UTF-8; set"
              + " LC_ALL=C.UTF-8");
    }
    try {
      return new Transfer(
          id != null ? id : UUID.randomUUID(),
          payerAccount,
          payeeAccount,
          Amounts.parse(amount, currency),
          currency,
          reference.getBytes(StandardCharsets.UTF_8));
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }

  private static String formatOutcome(UUID transferId, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) ->
          (receipt.getResult() == ResultCode.OK ? "Saved at " : "Saved, but no money moved, at ")
              + TransferView.create(receipt).formatLine();
      case Outcome.Conflict(TransferReceipt receipt) ->
          "Conflict: another transfer has this ID, at %s%nUse a new --id for a new transfer."
              .formatted(TransferView.create(receipt).formatLine());
      case Outcome.Refused(ErrorCode code, String detail) ->
          "Refused (%s): %s%nThis submission will never be recorded. To try again, repeat the command with --id %s"
              .formatted(code.name().toLowerCase(Locale.ROOT), detail, transferId);
      case Outcome.Unknown(String detail) ->
          "Unknown: %s%nRepeat the command with --id %s".formatted(detail, transferId);
    };
  }
}
