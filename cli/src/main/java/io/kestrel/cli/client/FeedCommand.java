package io.kestrel.cli.client;

import io.kestrel.client.AccountReader;
import io.kestrel.client.AuditorClient;
import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PositionConverter;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.TransferView;
import io.kestrel.paymentfiles.iso20022.AccountReportWriter;
import io.kestrel.paymentfiles.iso20022.BookedEntry;
import io.kestrel.protocol.receipt.Checkpoint;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code kestrel feed} command. */
@Command(
    name = "feed",
    description = {
      "Print a bank's debits and credits, one a line, in ledger order and without gaps.",
      "To resume, pass the last printed position plus 1 as --from."
    },
    footer = "%nExample:%n  kestrel feed --from 1200 --follow --json")
public final class FeedCommand implements Callable<Integer> {

  @Option(
      names = "--from",
      paramLabel = "POSITION",
      converter = PositionConverter.class,
      description = "The first position. Default: 0.")
  private long firstPosition;

  @Option(names = "--follow", description = "Keep printing new entries until interrupted.")
  private boolean follows;

  @Option(names = "--bank", paramLabel = "ID", description = "For an auditor: whose feed to print.")
  private @Nullable Integer bankId;

  @Option(
      names = "--camt054",
      description = "Print only the credits, as ISO 20022 camt.054 messages, one a line.")
  private boolean printsCamt054;

  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private RecoveryCountOption recoveries;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      int selectedBankId = connection.selectBankId(bankId);
      Verified<Checkpoint> head = connection.await(connection.getReader().getLedgerHead());
      try (Feed feed = openFeed(connection.getReader(), selectedBankId)) {
        List<TransferReceipt> entries;
        do {
          entries = follows ? waitForEntries(connection, feed) : readPage(connection, feed).value();
          printEntries(entries, selectedBankId, connection);
          output.requireNoWriteError();
        } while (follows
            || (!entries.isEmpty() && entries.getLast().getPosition() + 1 < head.value().size()));
      }
      Staleness.requireCurrent(head);
      return ExitCode.OK;
    }
  }

  private void printEntries(
      List<TransferReceipt> entries, int selectedBankId, ProfileConnection connection)
      throws IOException {
    if (!printsCamt054) {
      entries.stream()
          .map(TransferView::create)
          .forEach(view -> output.print(view, view.formatLine()));
      return;
    }
    Writer writer = output.getWriter("--camt054");
    List<BookedEntry> credits =
        entries.stream()
            .flatMap(entry -> Stream.ofNullable(BookedEntry.findCredit(entry, selectedBankId)))
            .toList();
    if (!credits.isEmpty()) {
      AccountReportWriter.writeNotification(
          writer,
          BookedEntry.readReservations(credits, connection::readReservation),
          entries.getLast().getPosition() + 1,
          connection.getReader().getRecoveryCount());
    }
  }

  /** Goes on through an outage for as long as a replica answers. */
  private List<TransferReceipt> waitForEntries(ProfileConnection connection, Feed feed) {
    try {
      return awaitPage(connection, feed.readNext());
    } catch (CommandFailure _) {
      Verified<List<TransferReceipt>> page = readPage(connection, feed);
      if (page.freshness().isStale()) {
        output.printProgress("warning: " + Staleness.describeStaleAnswer(page));
      }
      return page.value();
    }
  }

  private static Verified<List<TransferReceipt>> readPage(ProfileConnection connection, Feed feed) {
    return awaitPage(connection, feed.readAcrossGaps());
  }

  /** A second timer would leave the feed's call open, so await only converts the failure. */
  private static <T> T awaitPage(ProfileConnection connection, CompletableFuture<T> page) {
    page.handle((_, _) -> true).join();
    return connection.await(page);
  }

  private Feed openFeed(AccountReader reader, int selectedBankId) {
    return switch (reader) {
      case BankClient bank -> bank.openFeed(firstPosition, recoveries.getCount());
      case AuditorClient auditor ->
          auditor.openFeed(selectedBankId, firstPosition, recoveries.getCount());
    };
  }
}
