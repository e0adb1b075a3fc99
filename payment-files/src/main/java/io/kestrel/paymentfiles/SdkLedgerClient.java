package io.kestrel.paymentfiles;

import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.OutputOptions;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reaches the ledger through the SDK. */
final class SdkLedgerClient implements LedgerClient {
  private static final int ENTRIES_PER_PROGRESS_LINE = 250_000;

  private final BankClient bank;
  private final OutputOptions output;
  private final LookupSizer lookupSizer = new LookupSizer(System::nanoTime);

  SdkLedgerClient(BankClient bank, OutputOptions output) {
    this.bank = bank;
    this.output = output;
  }

  @Override
  public Duration getTimeout() {
    return bank.getTimeout();
  }

  @Override
  public CompletableFuture<Outcome> submit(Transfer transfer) {
    return bank.submit(transfer);
  }

  /** Blocks for consecutive look-ups. The checkpoint and the freshness are those of the first. */
  @Override
  public CompletableFuture<Verified<Map<UUID, TransferReceipt>>> findTransfers(List<UUID> ids) {
    List<Verified<Map<UUID, TransferReceipt>>> answers = new ArrayList<>();
    lookupSizer.readPages(ids, page -> answers.add(bank.findEntries(page).join()));
    Map<UUID, TransferReceipt> receipts = new HashMap<>();
    answers.forEach(answer -> receipts.putAll(answer.value()));
    return CompletableFuture.completedFuture(answers.getFirst().withValue(receipts));
  }

  @Override
  public CompletableFuture<Verified<Checkpoint>> getDrainedLedgerHead() {
    return bank.getDrainedLedgerHead();
  }

  @Override
  public void readTransfers(Consumer<TransferReceipt> consumer) {
    long endPosition = bank.getCheckpoint().join().size();
    long entryCount = 0;
    try (Feed feed = bank.openFeed(0)) {
      while (true) {
        List<TransferReceipt> entries = feed.readAcrossGaps().join().value();
        for (TransferReceipt entry : entries) {
          if (entry.getBankId() == bank.getBankId()) {
            consumer.accept(entry);
          }
          if (++entryCount % ENTRIES_PER_PROGRESS_LINE == 0) {
            output.printProgress(
                "Searching the bank's feed for earlier forms of this file: position %d of %d."
                    .formatted(entry.getPosition(), endPosition));
          }
        }
        if (entries.isEmpty() || entries.getLast().getPosition() + 1 >= endPosition) {
          return;
        }
      }
    }
  }
}
