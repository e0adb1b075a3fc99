package io.kestrel.cli.client;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.command.PaymentLookup;
import io.kestrel.command.PositionConverter;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.LookupView;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "get",
    description = {
      "Look up a transfer, and verify it under the current checkpoint.",
      "The exit code is 1 if the ID is not found, or is in conflict with another payment."
    },
    footer = "%nExample:%n  kestrel transfer get --id 7c9e6679-7425-40de-944b-e07fc1f90ae7")
final class TransferGetCommand implements Callable<Integer> {
  static final class Selector {
    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "Any ID that the bank submitted: a UUID or UETR, a CSV row's id, or a TxId.")
    private @Nullable String id;

    @Option(
        names = "--position",
        paramLabel = "POSITION",
        converter = PositionConverter.class,
        description = "The position in the ledger.")
    private long position;
  }

  @ArgGroup(multiplicity = "1")
  private Selector selector = new Selector();

  @Option(names = "--bank", paramLabel = "ID", description = "For an auditor: whose ID it is.")
  private @Nullable Integer bankId;

  @Mixin private ReceiptFileOption receiptFile;
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    receiptFile.checkWritable();
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      Verified<PaymentLookup> found =
          selector.id != null ? findById(connection, selector.id) : findByPosition(connection);
      LookupView result = LookupView.create(found);
      output.print(result, formatAnswer(found, result));
      TransferReceipt receipt = found.value().receipt();
      if (receipt == null || found.value().isConflict()) {
        return ExitCode.SOFTWARE;
      }
      receiptFile.writeReceipt(connection, receipt);
      return ExitCode.OK;
    }
  }

  private static String formatAnswer(Verified<PaymentLookup> found, LookupView result) {
    if (result.transfer() == null) {
      return result.stale()
          ? "Unknown: the ID was not found, but " + Staleness.describeStaleAnswer(found)
          : "Not recorded: certified for the first %d entries; %s%nIt can still be paid until you cancel it."
              .formatted(result.ledgerSize(), result.detail());
    }
    return found.value().isConflict()
        ? "Conflict, at %s%n%s".formatted(result.transfer().formatLine(), result.detail())
        : "Saved at " + result.transfer().formatLine();
  }

  private Verified<PaymentLookup> findById(ProfileConnection connection, String id) {
    PaymentIdentifier identifier;
    try {
      identifier = PaymentIdentifier.parseAnyId(id);
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
    return PaymentLookup.findPayment(
        connection.getReader(), connection.selectBankId(bankId), identifier, connection::await);
  }

  private Verified<PaymentLookup> findByPosition(ProfileConnection connection) {
    Verified<EntryReceipt> entry =
        connection.await(connection.getReader().getEntry(selector.position));
    if (entry.value() instanceof TransferReceipt receipt) {
      return entry.withValue(PaymentLookup.createSaved(receipt));
    }
    throw new CommandFailure(
        "the entry at position=%d has kind=%s, expected a transfer"
            .formatted(selector.position, entry.value().getEntry().getKind().getName()));
  }
}
