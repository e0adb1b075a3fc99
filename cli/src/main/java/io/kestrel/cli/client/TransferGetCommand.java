package io.kestrel.cli.client;

import io.kestrel.client.AuditorClient;
import io.kestrel.client.BankClient;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PositionConverter;
import io.kestrel.command.Staleness;
import io.kestrel.command.TransferIdConverter;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.LookupView;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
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
      "The exit code is 1 if the ID is not found."
    },
    footer = "%nExample:%n  kestrel transfer get --id 7c9e6679-7425-40de-944b-e07fc1f90ae7")
final class TransferGetCommand implements Callable<Integer> {
  static final class Selector {
    @Option(
        names = "--id",
        paramLabel = "UUID",
        converter = TransferIdConverter.class,
        description = "The transfer ID.")
    private @Nullable UUID id;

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
      Verified<Optional<TransferReceipt>> found =
          selector.id != null ? findById(connection, selector.id) : findByPosition(connection);
      LookupView result = LookupView.create(found);
      if (result.transfer() == null) {
        output.print(
            result,
            result.stale()
                ? "Unknown: the ID was not found, but " + Staleness.describeStaleAnswer(found)
                : "Not recorded: certified for the first %d entries"
                    .formatted(result.ledgerSize()));
        return ExitCode.SOFTWARE;
      }
      output.print(result, "Saved at " + result.transfer().formatLine());
      receiptFile.writeReceipt(connection, found.value().orElseThrow());
      return ExitCode.OK;
    }
  }

  private Verified<Optional<TransferReceipt>> findById(ProfileConnection connection, UUID id) {
    int selectedBankId = connection.selectBankId(bankId);
    return connection.await(
        switch (connection.getReader()) {
          case BankClient bank -> bank.findTransfer(id);
          case AuditorClient auditor -> auditor.findTransfer(selectedBankId, id);
        });
  }

  private Verified<Optional<TransferReceipt>> findByPosition(ProfileConnection connection) {
    Verified<EntryReceipt> entry =
        connection.await(connection.getReader().getEntry(selector.position));
    if (entry.value() instanceof TransferReceipt receipt) {
      return entry.withValue(Optional.of(receipt));
    }
    throw new CommandFailure(
        "the entry at position=%d has kind=%s, expected a transfer"
            .formatted(selector.position, entry.value().getEntry().getKind().getName()));
  }
}
