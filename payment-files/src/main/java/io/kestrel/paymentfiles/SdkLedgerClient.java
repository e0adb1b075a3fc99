package io.kestrel.paymentfiles;

import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Contacts;
import io.kestrel.client.Directory;
import io.kestrel.client.Outcome;
import io.kestrel.client.ReservationStatus;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.message.Messenger;
import io.kestrel.command.Retries;
import io.kestrel.command.Staleness;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reaches the ledger through the SDK. */
class SdkLedgerClient implements LedgerClient {
  private static final Outcome OUTDATED_ROUTE =
      new Outcome.Refused(
          ErrorCode.BEHIND,
          "not sent, since no recent directory confirms its route; submit it again");

  private final BankClient bank;
  private final LookupSizer lookupSizer = new LookupSizer(System::nanoTime);
  private final LookupSizer regionalLookupSizer = new LookupSizer(System::nanoTime);
  private final BankStateCache cache;

  /** The one that this client has used last. Guarded by this. */
  private BankStateCache.@Nullable Snapshot snapshot;

  SdkLedgerClient(BankClient bank, BankStateCache cache) {
    this.cache = cache;
    // EarlierPayments holds the possible resends, and also compares their EndToEndIds.
    this.bank = bank.withConfirmedNew();
  }

  @Override
  public Duration getTimeout() {
    return bank.getTimeout();
  }

  @Override
  public BankStatus readStatus() {
    // Reads that start together share the wait for a current ledger.
    CompletableFuture<Verified<BankIdentity>> identityRead = bank.getIdentity();
    Verified<Checkpoint> head = bank.getDrainedLedgerHead().join();
    BankIdentity identity = identityRead.join().value();
    return new BankStatus(
        head.value().size(),
        head.freshness().isStale() ? Staleness.describeStaleAnswer(head) : null,
        identity.isMigrated()
            ? OptionalLong.of(identity.migrationPosition())
            : OptionalLong.empty(),
        identity.keyPolicy());
  }

  @Override
  public int getBankId() {
    return bank.getBankId();
  }

  /** Lets a subclass stop waiting for {@code read}, which has its own timeout and other callers. */
  <T> CompletableFuture<T> limitSharedRead(CompletableFuture<T> read) {
    return read;
  }

  /** Keeps a stale snapshot, since each further read would wait for a quorum too. */
  final synchronized BankStateCache.Snapshot getSnapshot() {
    if (snapshot == null || !snapshot.isStale()) {
      snapshot = limitSharedRead(cache.getSnapshot()).join();
    }
    return snapshot;
  }

  final synchronized BankStateCache.Snapshot readSnapshot() {
    snapshot = limitSharedRead(cache.readSnapshot()).join();
    return snapshot;
  }

  @Override
  public Directory readDirectory(boolean mustBeCurrent) {
    return mustBeCurrent
        ? Staleness.requireCurrent(readSnapshot().directory())
        : getSnapshot().directory().value();
  }

  @Override
  public Messenger findMessenger() {
    return cache.getMessenger();
  }

  @Override
  public Contacts readContacts() {
    return limitSharedRead(cache.getMessenger().getContacts()).join();
  }

  @Override
  public Directory confirmDirectory() {
    BankStateCache.Snapshot known = getSnapshot();
    return (known.isStale() ? known : readSnapshot()).directory().value();
  }

  @Override
  public Optional<TransferReceipt> findReservationEnd(long position) {
    Verified<ReservationStatus> status =
        Retries.awaitRead(() -> bank.getReservationStatus(position), bank.getTimeout());
    if (status.value().end().isEmpty()) {
      Staleness.requireCurrent(status);
    }
    return status.value().end();
  }

  @Override
  public void chooseKeyPolicy(KeyPolicy policy) {
    bank.setDefaultKeyPolicy(policy).join();
  }

  @Override
  public CompletableFuture<Outcome> submit(Transfer transfer) {
    return bank.submit(transfer);
  }

  @Override
  public CompletableFuture<Outcome> submitRouted(
      Transfer transfer, Predicate<Directory> isRouteValid) {
    return submitRoutedUntil(
        transfer, isRouteValid, System.nanoTime() + bank.getTimeout().toNanos(), bank);
  }

  /** A refresh can be late without an outage, so a transfer that missed it waits for the next. */
  private CompletableFuture<Outcome> submitRoutedUntil(
      Transfer transfer, Predicate<Directory> isRouteValid, long deadlineNanos, BankClient client) {
    return client
        .submitWhile(
            transfer,
            () -> {
              Directory directory = cache.findRecentDirectory();
              return directory != null && isRouteValid.test(directory);
            })
        .thenCompose(
            outcome -> {
              if (!(outcome instanceof Outcome.Refused refused)
                  || refused.code() != ErrorCode.BEHIND) {
                return CompletableFuture.completedFuture(outcome);
              }
              return limitSharedRead(cache.shareRead())
                  .handle(
                      (read, failure) ->
                          failure == null
                              && !read.isStale()
                              && isRouteValid.test(read.directory().value()))
                  .thenCompose(
                      isValid -> {
                        Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
                        return isValid && timeout.compareTo(Retries.INTERVAL) > 0
                            ? submitRoutedUntil(
                                transfer, isRouteValid, deadlineNanos, bank.withTimeout(timeout))
                            : CompletableFuture.completedFuture(OUTDATED_ROUTE);
                      });
            });
  }

  @Override
  public CompletableFuture<Outcome> refuseTransfer(Transfer transfer) {
    return bank.submitWhile(transfer, () -> false);
  }

  @Override
  public Map<UUID, TransferReceipt> findEntries(List<UUID> keys) {
    return readPages(keys, lookupSizer, this::readPage);
  }

  @Override
  public Map<UUID, TransferReceipt> findEntriesInRegion(List<UUID> keys) {
    return readPages(keys, regionalLookupSizer, this::readRegionalPage);
  }

  private static Map<UUID, TransferReceipt> readPages(
      List<UUID> keys, LookupSizer sizer, Function<List<UUID>, Map<UUID, TransferReceipt>> reader) {
    Map<UUID, TransferReceipt> entries = new HashMap<>();
    sizer.readPages(keys.stream().distinct().toList(), page -> entries.putAll(reader.apply(page)));
    return entries;
  }

  Map<UUID, TransferReceipt> readRegionalPage(List<UUID> keys) {
    return Retries.awaitRead(() -> bank.findEntriesInRegion(keys), bank.getTimeout());
  }

  @Override
  public final CompletableFuture<Outcome> submitLink(Transfer link) {
    return bank.submit(link);
  }

  /** Looks up at most {@link BankClient#MAX_LOOKUP_COUNT} keys. */
  Map<UUID, TransferReceipt> readPage(List<UUID> keys) {
    return Retries.awaitRead(() -> bank.findEntries(keys), bank.getTimeout()).value();
  }
}
