package io.kestrel.paymentfiles;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The calls of a {@code BankClient} that pay a file. Tests implement them on a simulated ledger.
 */
interface LedgerClient {
  Duration getTimeout();

  CompletableFuture<Outcome> submit(Transfer transfer);

  CompletableFuture<Verified<Map<UUID, TransferReceipt>>> findTransfers(List<UUID> ids);

  CompletableFuture<Verified<Checkpoint>> getDrainedLedgerHead();

  /** Reads, from its feed, the transfers that the bank has submitted. */
  void readTransfers(Consumer<TransferReceipt> consumer);
}
