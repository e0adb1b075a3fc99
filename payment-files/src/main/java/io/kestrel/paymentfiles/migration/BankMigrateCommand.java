package io.kestrel.paymentfiles.migration;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Feed;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.legacy.ResendIndex;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PaymentLookup;
import io.kestrel.command.ProgressBar;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.KeyPolicyFile;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.paymentfiles.EarlierPayments;
import io.kestrel.paymentfiles.TransferIds;
import io.kestrel.protocol.transfer.KeyPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel bank migrate}. */
@Command(
    name = "migrate",
    description = {
      "As a bank, refuse its programs from before 0.4.0, and index what they paid.",
      "This cannot be undone. Repeat it after an interruption, and on each machine that submits"
          + " payments."
    },
    footer = "%nExample:%n  kestrel bank migrate --profile bank.toml")
public final class BankMigrateCommand implements Callable<Integer> {
  /** The paths are null for a bank that started migrated. */
  record Result(
      int bankId,
      long migrationPosition,
      String keyPolicy,
      @Nullable Path indexDirectory,
      @Nullable Path resendIndexFile) {}

  @Option(
      names = "--uetr-only",
      description =
          "The bank reuses its TxIds, so only the UETR identifies a transaction. A bank chooses"
              + " this once, at its migration or before its first pacs.008 message.")
  private boolean isUetrOnly;

  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      BankClient bank = connection.getBank();
      BankIdentity identity = connection.await(bank.getIdentity()).value();
      // A bank that started migrated keeps its choice of a policy open, if there is a default.
      if (!identity.isMigrated()
          || (identity.keyPolicy() == null && (isUetrOnly || bank.requiresExplicitKeyPolicy()))) {
        identity =
            connection
                .await(
                    bank.migrateBank(isUetrOnly ? KeyPolicy.UETR_ONLY : KeyPolicy.UETR_AND_TX_ID))
                .value();
      }
      KeyPolicy policy = requireNonNullElse(identity.keyPolicy(), KeyPolicy.UETR_AND_TX_ID);
      if (isUetrOnly && policy != KeyPolicy.UETR_ONLY) {
        throw new CommandFailure(
            "bank_id=%d has key_policy=%s, and a change could pay a resend again; omit a reused TxId from transactions that have a UETR"
                .formatted(bank.getBankId(), policy.getName()));
      }
      if (policy == KeyPolicy.UETR_ONLY) {
        new KeyPolicyFile(connection.getProfile()).recordChoice(connection.getNetworkId());
      }
      bank.restoreAddedIds().join();
      long position = identity.migrationPosition();
      Path directory = position == 0 ? null : buildIndex(connection, position);
      Path resendIndexFile = directory == null ? null : writeResendIndex(connection, directory);
      linkHistory(connection, policy);
      output.print(
          new Result(bank.getBankId(), position, policy.getName(), directory, resendIndexFile),
          directory == null
              ? "Bank %d started migrated, and has key_policy=%s."
                  .formatted(bank.getBankId(), policy.getName())
              : "Bank %d is migrated since position %d, with key_policy=%s. Its earlier payments are indexed in %s%nIts resend index, for SDK and TypeScript programs, is %s"
                  .formatted(
                      bank.getBankId(), position, policy.getName(), directory, resendIndexFile));
      return ExitCode.OK;
    }
  }

  /**
   * Returns the earlier payments of the connection's bank, with the index that this command builds.
   */
  public static EarlierPayments.Factory createPaymentsFactory(ProfileConnection connection) {
    return (bank, position, options) ->
        new LegacyPayments(bank, position, deriveDirectory(connection, position), options);
  }

  /**
   * Returns a factory for concurrent messages, which share an index that stays open until the
   * process ends.
   */
  public static EarlierPayments.Factory createSharedPaymentsFactory(ProfileConnection connection) {
    Map<Long, LazyIndex> indexesByPosition = new ConcurrentHashMap<>();
    return (bank, position, options) ->
        new LegacyPayments(
            bank,
            position,
            indexesByPosition.computeIfAbsent(
                position, _ -> new LazyIndex(deriveDirectory(connection, position))),
            /* ownsIndex= */ false,
            options);
  }

  /**
   * The name identifies the migration, since profiles of several banks or networks may share a
   * directory.
   */
  private static Path deriveDirectory(ProfileConnection connection, long position) {
    String migration =
        connection.getNetworkId() + "," + connection.getBank().getBankId() + "," + position;
    return connection
        .getProfile()
        .stateFile()
        .resolveSibling(
            "migration-v2-%016x".formatted(TransferIds.computeHash("index", migration)));
  }

  private Path buildIndex(ProfileConnection connection, long position) throws IOException {
    Path directory = deriveDirectory(connection, position);
    FeedIndexer.buildIndex(
        directory, position, (first, end, consumer) -> readPages(connection, first, end, consumer));
    return directory;
  }

  /** Entries that follow the ledger's current size are not read, so a busy bank's scan ends. */
  private void linkHistory(ProfileConnection connection, KeyPolicy policy) {
    BankClient bank = connection.getBank().withConfirmedNew();
    HistoryLinker linker =
        new HistoryLinker(
            keys -> PaymentLookup.findEntries(bank, keys, connection::await), bank::submit);
    long endPosition = connection.await(bank.getIdentity()).checkpoint().size();
    try (Feed feed = bank.openFeed(0, bank.getRecoveryCount());
        ProgressBar progress = output.startProgressBar("Linking")) {
      long position = 0;
      while (position < endPosition) {
        Verified<List<TransferReceipt>> page = feed.readAcrossGaps().join();
        if (page.value().isEmpty()) {
          Staleness.requireCurrent(page);
          return;
        }
        List<TransferReceipt> ownEntries =
            page.value().stream().filter(entry -> entry.getBankId() == bank.getBankId()).toList();
        if (policy != KeyPolicy.UETR_ONLY) {
          linker.linkEntries(ownEntries);
        }
        linker.markFailedAnswers(ownEntries);
        position = page.value().getLast().getPosition() + 1;
        progress.update(Math.min(position, endPosition), endPosition);
      }
    }
  }

  private static Path writeResendIndex(ProfileConnection connection, Path directory)
      throws IOException {
    Path file =
        ProfileConnection.deriveResendIndexFile(connection.getProfile(), connection.getNetworkId());
    try (LegacyIndex index = new LegacyIndex(directory, /* isWritable= */ false)) {
      new ResendIndex(file, connection.getNetworkId(), connection.getBank().getBankId())
          .writeFile(index::writeResendRecords);
    }
    return file;
  }

  private void readPages(
      ProfileConnection connection,
      long firstPosition,
      long endPosition,
      Consumer<List<TransferReceipt>> consumer) {
    BankClient bank = connection.getBank();
    output.printProgress(
        "Indexing the bank's feed from position %d to %d.".formatted(firstPosition, endPosition));
    try (Feed feed = bank.openFeed(firstPosition, bank.getRecoveryCount());
        ProgressBar progress = output.startProgressBar("Indexing")) {
      // The entry of the migration is in the feed, so only that entry ends the scan.
      long lastPosition = firstPosition - 1;
      while (lastPosition < endPosition) {
        List<TransferReceipt> entries = feed.readAcrossGaps().join().value();
        if (entries.isEmpty()) {
          throw new CommandFailure(
              "the feed ends at position=%d, expected the migration at position=%d; run the command again"
                  .formatted(lastPosition, endPosition));
        }
        consumer.accept(
            entries.stream()
                .filter(
                    entry ->
                        entry.getBankId() == bank.getBankId() && entry.getPosition() < endPosition)
                .toList());
        lastPosition = entries.getLast().getPosition();
        progress.update(Math.min(lastPosition, endPosition), endPosition);
      }
    }
  }
}
