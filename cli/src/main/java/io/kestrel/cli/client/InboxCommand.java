package io.kestrel.cli.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.message.DecryptionKeys;
import io.kestrel.client.message.Inbox;
import io.kestrel.client.message.Messenger;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.ErrorCodes;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PositionConverter;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.paymentfiles.DeliveredMessage;
import io.kestrel.paymentfiles.InboxItemView;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.directory.SignedEncryptionKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel inbox}. */
@Command(
    name = "inbox",
    description = "Read a bank's credits with their messages, and create its encryption keys.")
public final class InboxCommand {
  private static final Duration FOLLOW_WAIT = Duration.ofSeconds(25);

  record CreatedKey(int number, Path directory, String signedKey) {}

  @Command(
      name = "read",
      description = {
        "Print the credits, reservations, final statuses and notices, in ledger order.",
        "To resume, pass the last printed position plus 1 as --from."
      },
      footer = "%nExample:%n  kestrel inbox read --from 1200 --follow --json")
  void readItems(
      @Option(
              names = "--from",
              paramLabel = "POSITION",
              converter = PositionConverter.class,
              description = "The first position. Default: 0.")
          long firstPosition,
      @Option(names = "--follow", description = "Keep printing new items until interrupted.")
          boolean follows,
      @Mixin ConnectionOptions connectionOptions,
      @Mixin RecoveryCountOption recoveries,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    try (ProfileConnection connection = connectionOptions.openConnection();
        Messenger messenger = new Messenger(connection.getBank());
        Inbox inbox = DeliveredMessage.openInbox(connection, messenger)) {
      Inbox.Page page = new Inbox.Page(List.of(), firstPosition, recoveries.getCount(), null);
      do {
        String previousWarning = page.warning();
        page = readPage(inbox, page, follows, output);
        InboxItemView.Page.create(page)
            .items()
            .forEach(item -> output.print(item, item.formatText()));
        if (page.warning() != null && !page.warning().equals(previousWarning)) {
          output.printProgress("warning: " + page.warning());
        }
        output.requireNoWriteError();
      } while (follows || !page.items().isEmpty());
    }
  }

  /** With {@code follows}, an outage is only a warning. */
  private static Inbox.Page readPage(
      Inbox inbox, Inbox.Page previous, boolean follows, OutputOptions output)
      throws InterruptedException {
    while (true) {
      try {
        return inbox.readPage(
            previous.nextPosition(),
            previous.recoveryCount(),
            Inbox.MAX_PAGE_COUNT,
            follows ? FOLLOW_WAIT : Duration.ZERO);
      } catch (CompletionException exception) {
        if (!follows
            || !(exception.getCause() instanceof KestrelException cause)
            || ErrorCodes.isCallerError(cause.getCode())
            || cause.getCode() == ErrorCode.ROLLED_BACK) {
          throw convertFailure(exception);
        }
        output.printProgress("warning: " + cause.getMessage());
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }

  @Command(
      name = "get",
      description = "Print one item again, with a message that has arrived since.",
      footer = "%nExample:%n  kestrel inbox get 1200")
  void printItem(
      @Parameters(
              paramLabel = "POSITION",
              converter = PositionConverter.class,
              description = "The item's position.")
          long position,
      @Mixin ConnectionOptions connectionOptions,
      @Mixin RecoveryCountOption recoveries,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    try (ProfileConnection connection = connectionOptions.openConnection();
        Messenger messenger = new Messenger(connection.getBank());
        Inbox inbox = DeliveredMessage.openInbox(connection, messenger)) {
      InboxItemView item =
          InboxItemView.create(
              inbox
                  .findItem(position, recoveries.getCount())
                  .orElseThrow(
                      () ->
                          new CommandFailure(
                              "position=%d, expected that of an item of the inbox"
                                  .formatted(position))),
              connection.getBank().getRecoveryCount());
      output.print(item, item.formatText());
    } catch (CompletionException exception) {
      throw convertFailure(exception);
    }
  }

  @Command(
      name = "create-key",
      description =
          "Create the bank's next encryption key, and sign it for 'kestrel directory set-key'.",
      footer = "%nExample:%n  kestrel inbox create-key --profile bank.toml")
  void createKey(@Mixin ConnectionOptions connectionOptions, @Mixin OutputOptions output)
      throws IOException {
    try (ProfileConnection connection = connectionOptions.openConnection();
        Messenger messenger = new Messenger(connection.getBank())) {
      DecryptionKeys keys = DecryptionKeys.createForProfile(connection.getProfile().file());
      SignedEncryptionKey key = messenger.createEncryptionKey(keys);
      output.print(
          new CreatedKey(key.key().number(), keys.getDirectory(), key.formatHex()),
          "Created key %d in %s. Copy it to every machine that reads the inbox, and then have the operators run:%n  kestrel directory set-key %d --signed-key %s"
              .formatted(
                  key.key().number(),
                  keys.getDirectory(),
                  connection.getBank().getBankId(),
                  key.formatHex()));
    } catch (CompletionException exception) {
      throw convertFailure(exception);
    }
  }

  private static CommandFailure convertFailure(CompletionException exception) {
    return new CommandFailure(
        String.valueOf(requireNonNull(exception.getCause()).getMessage()), exception);
  }
}
