package io.kestrel.paymentfiles;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.Freshness;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One bank's entries in memory. Each call completes at once, so a test decides all interleaving.
 */
final class SimulatedLedger {
  /** A payment to this account fails. */
  static final long UNKNOWN_ACCOUNT = 9;

  private record Request(Transfer transfer, Client sender) {}

  private final Map<UUID, TransferReceipt> entries = new LinkedHashMap<>();
  private final Map<UUID, Client> senders = new HashMap<>();
  private final List<Request> delayedRequests = new ArrayList<>();

  Instant chainTime = Instant.parse("2027-01-08T00:00:00Z");

  /** The result of each payment to a known account. */
  ResultCode paymentResult = ResultCode.OK;

  /** The connection of one run. */
  final class Client implements LedgerClient {
    /** Runs before each call, with the call's transfer or null. */
    Consumer<Transfer> callListener = _ -> {};

    /** Makes every call fail, as after a kill. */
    boolean isDisconnected;

    boolean isStale;

    /** Makes submissions end as unknown, and holds them for {@link #deliverDelayedRequest}. */
    boolean delaysRequests;

    int feedReadCount;
    final List<UUID> lookedUpIds = new ArrayList<>();

    @Override
    public Duration getTimeout() {
      return Duration.ZERO;
    }

    @Override
    public CompletableFuture<Outcome> submit(Transfer transfer) {
      callListener.accept(transfer);
      if (isDisconnected || isStale) {
        return CompletableFuture.completedFuture(new Outcome.Refused(ErrorCode.NO_QUORUM, ""));
      }
      if (delaysRequests) {
        delayedRequests.add(new Request(transfer, this));
        return CompletableFuture.completedFuture(new Outcome.Unknown("timeout"));
      }
      TransferReceipt receipt = recordTransfer(transfer, this);
      return CompletableFuture.completedFuture(
          receipt.getTransfer().equals(transfer)
              ? new Outcome.Saved(receipt)
              : new Outcome.Conflict(receipt));
    }

    @Override
    public CompletableFuture<Verified<Map<UUID, TransferReceipt>>> findTransfers(List<UUID> ids) {
      assertThat(ids).hasSizeBetween(1, BankClient.MAX_LOOKUP_COUNT);
      lookedUpIds.addAll(ids);
      return readValue(
          () ->
              ids.stream()
                  .distinct()
                  .filter(entries::containsKey)
                  .collect(Collectors.toMap(id -> id, entries::get)));
    }

    @Override
    public CompletableFuture<Verified<Checkpoint>> getDrainedLedgerHead() {
      return readValue(SimulatedLedger.this::createCheckpoint);
    }

    @Override
    public void readTransfers(Consumer<TransferReceipt> consumer) {
      feedReadCount++;
      readValue(() -> List.copyOf(entries.values())).join().value().forEach(consumer);
    }

    private <T> CompletableFuture<Verified<T>> readValue(Supplier<T> reader) {
      callListener.accept(null);
      return isDisconnected
          ? CompletableFuture.failedFuture(new IOException("disconnected"))
          : CompletableFuture.completedFuture(
              new Verified<>(
                  reader.get(), createCheckpoint(), new Freshness(isStale, Duration.ZERO)));
    }
  }

  Client createClient() {
    return new Client();
  }

  /** Returns the entries that are no claims. */
  List<TransferReceipt> listPayments() {
    return entries.values().stream().filter(entry -> entry.getTransfer().amount() > 0).toList();
  }

  List<Client> listSenders() {
    return List.copyOf(senders.values());
  }

  Client getSender(TransferReceipt entry) {
    return senders.get(entry.getTransfer().id());
  }

  /** Returns false if no request is delayed. */
  boolean deliverDelayedRequest(Random random) {
    if (delayedRequests.isEmpty()) {
      return false;
    }
    Request request = delayedRequests.remove(random.nextInt(delayedRequests.size()));
    recordTransfer(request.transfer, request.sender);
    return true;
  }

  private TransferReceipt recordTransfer(Transfer transfer, Client sender) {
    senders.putIfAbsent(transfer.id(), sender);
    return entries.computeIfAbsent(transfer.id(), _ -> createReceipt(transfer));
  }

  private TransferReceipt createReceipt(Transfer transfer) {
    ResultCode result =
        transfer.payeeAccount() == UNKNOWN_ACCOUNT
            ? ResultCode.UNKNOWN_PAYEE_ACCOUNT
            : paymentResult;
    TransferEntry entry =
        new TransferEntry(
            new EntryOrigin(0, 0, chainTime.toEpochMilli()),
            1,
            transfer,
            transfer.amount() == 0 ? ResultCode.UNKNOWN_PAYER_ACCOUNT : result,
            new TransferLinks(0, 0, 1, 0, 1),
            null);
    Receipt receipt =
        new Receipt(
            new Certified<>(createCheckpoint(), new SignatureSet(List.of())),
            new ProvenRange(entries.size(), List.of(entry.toBytes()), new MerkleProof(List.of())));
    return (TransferReceipt) EntryReceipt.listEntries(receipt).getFirst();
  }

  private Checkpoint createCheckpoint() {
    return new Checkpoint(0, 0, entries.size(), MerkleHashes.hashLeaf(new byte[0]));
  }
}
