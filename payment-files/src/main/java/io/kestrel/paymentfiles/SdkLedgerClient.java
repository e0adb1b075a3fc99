package io.kestrel.paymentfiles;

import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Directory;
import io.kestrel.client.Outcome;
import io.kestrel.client.ReservationStatus;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.Staleness;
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

/** Reaches the ledger through the SDK. */
class SdkLedgerClient implements LedgerClient {
  private final BankClient bank;
  private final LookupSizer lookupSizer = new LookupSizer(System::nanoTime);

  SdkLedgerClient(BankClient bank) {
    // EarlierPayments holds the possible resends, and also compares their EndToEndIds.
    this.bank = bank.withConfirmedNew();
  }

  @Override
  public Duration getTimeout() {
    return bank.getTimeout();
  }

  @Override
  public BankStatus readStatus() {
    Verified<Checkpoint> head = bank.getDrainedLedgerHead().join();
    BankIdentity identity = bank.getIdentity().join().value();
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

  @Override
  public Directory readDirectory(boolean mustBeCurrent) {
    Verified<Directory> directory = bank.getDirectory().join();
    if (mustBeCurrent) {
      Staleness.requireCurrent(directory);
    }
    return directory.value();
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
    bank.migrateBank(policy).join();
  }

  @Override
  public CompletableFuture<Outcome> submit(Transfer transfer) {
    return bank.submit(transfer);
  }

  @Override
  public Map<UUID, TransferReceipt> findEntries(List<UUID> keys) {
    Map<UUID, TransferReceipt> entries = new HashMap<>();
    lookupSizer.readPages(
        keys.stream().distinct().toList(), page -> entries.putAll(readPage(page)));
    return entries;
  }

  /** Looks up at most {@link BankClient#MAX_LOOKUP_COUNT} keys. */
  Map<UUID, TransferReceipt> readPage(List<UUID> keys) {
    return Retries.awaitRead(() -> bank.findEntries(keys), bank.getTimeout()).value();
  }
}
