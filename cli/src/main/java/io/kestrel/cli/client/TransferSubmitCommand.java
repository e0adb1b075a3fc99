package io.kestrel.cli.client;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.command.PaymentKeySelector;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.OutcomeView;
import io.kestrel.paymentfiles.FileOptions;
import io.kestrel.paymentfiles.NoticeSubmission;
import io.kestrel.paymentfiles.PaymentFile;
import io.kestrel.paymentfiles.migration.BankMigrateCommand;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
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
          + " --file is safe. Without an ID, it prints and uses a random one."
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
      List.of(
          "--id",
          "--tx-id",
          "--alternate-id",
          "--confirm-new",
          "--details-hash",
          "--reference",
          "--receipt-file");

  @Spec private CommandSpec command;

  @Option(names = "--from", paramLabel = "ACCOUNT", description = "The payer.")
  private long payerAccount;

  @Option(names = "--to", paramLabel = "ACCOUNT", description = "The payee.")
  private long payeeAccount;

  @Option(names = "--amount", paramLabel = "DECIMAL", description = "Such as 12.50.")
  private String amount;

  @Option(names = "--currency", paramLabel = "CODE", description = "Such as EUR.")
  private String currency;

  @Mixin private PaymentIdOptions idOptions;

  @Option(
      names = "--details-hash",
      paramLabel = "HEX",
      description = "32 bytes that commit to details which stay off the ledger.")
  private @Nullable String detailsHash;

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
    NoticeSubmission notice = NoticeSubmission.findInFile(options);
    if (notice != null) {
      return submitNotice(notice, options);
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
                BankMigrateCommand.createPaymentsFactory(connection),
                receiptFile.isSelfContained(),
                output)
            ? ExitCode.OK
            : ExitCode.SOFTWARE;
      }
    }
  }

  private int submitNotice(NoticeSubmission notice, FileOptions options) throws IOException {
    if (options.isDryRun()) {
      notice.printValidity(output);
      return ExitCode.OK;
    }
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      return notice.submitFile(connection.getBank(), options, output)
          ? ExitCode.OK
          : ExitCode.SOFTWARE;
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
    PaymentIdentifier identifier = idOptions.parseOrCreateIdentifier();
    Transfer transfer = createTransfer(identifier);
    receiptFile.checkWritable();
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      PaymentKeySelector selector = new PaymentKeySelector(connection.getBank(), connection::await);
      if (idOptions.isEmpty()) {
        // If this process dies, the ID is the only way to learn the outcome.
        output.printProgress("Submitting with --id " + transfer.id());
      }
      // The submission has its own deadline. A second timer could end the command with no outcome.
      Outcome outcome = selector.submitPayment(identifier, bank -> bank.submit(transfer)).join();
      OutcomeView view = OutcomeView.create(transfer.id(), outcome);
      String idText = idOptions.isEmpty() ? "--id " + view.transferId() : "the same IDs";
      output.printOutcome(
          view, SubmissionCommand.formatOutcome(outcome, view, ResultCode.OK, idText));
      if (outcome instanceof Outcome.Saved(TransferReceipt receipt)) {
        receiptFile.writeReceiptOrWarn(connection, receipt, output);
        return receipt.getResult() == ResultCode.OK ? ExitCode.OK : ExitCode.SOFTWARE;
      }
      return ExitCode.SOFTWARE;
    }
  }

  private Transfer createTransfer(PaymentIdentifier identifier) {
    PaymentIdOptions.requireDecodedText("--reference", reference);
    try {
      return identifier
          .createTransfer(
              payerAccount,
              payeeAccount,
              Amounts.parse(amount, currency),
              currency,
              reference.getBytes(StandardCharsets.UTF_8))
          .withDetailsHash(
              detailsHash == null ? null : FieldParser.parseHash("--details-hash", detailsHash));
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }
}
