package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.Directory;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.paymentfiles.migration.FeedIndexer;
import io.kestrel.paymentfiles.migration.LegacyPayments;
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
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.UetrLinks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One bank's entries in memory. Each call completes at once, so a test decides all interleaving. A
 * bank that has entries of an earlier release migrates when the first run reads its status.
 */
final class SimulatedLedger {
  /** A payment to this account, or a higher one, fails. */
  static final long UNKNOWN_ACCOUNT = 9;

  private record Request(Transfer transfer, Client sender) {}

  private final UUID ledgerId = UUID.randomUUID();
  private final List<TransferReceipt> entries = new ArrayList<>();
  private final Map<UUID, TransferReceipt> entriesByKey = new HashMap<>();
  private final List<Client> senders = new ArrayList<>();
  private final List<Request> delayedRequests = new ArrayList<>();
  private OptionalLong migrationPosition = OptionalLong.empty();

  KeyPolicy keyPolicy;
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

    /** Whether a stale ledger precedes the migration. */
    boolean lacksMigration;

    /** Whether an earlier request of this client may still be recorded. */
    boolean hasOpenSubmission;

    /** Makes submissions end as unknown, and holds them for {@link #deliverDelayedRequest}. */
    boolean delaysRequests;

    /** Whether this run's machine has not run {@code kestrel bank migrate}. */
    boolean lacksIndex;

    @Override
    public Duration getTimeout() {
      return Duration.ZERO;
    }

    @Override
    public BankStatus readStatus() {
      if (migrationPosition.isEmpty()) {
        migrationPosition = OptionalLong.of(entries.size());
      }
      startRead();
      return new BankStatus(
          entries.size(),
          isStale ? "it is stale" : null,
          lacksMigration ? OptionalLong.empty() : migrationPosition,
          keyPolicy);
    }

    @Override
    public int getBankId() {
      return 1;
    }

    @Override
    public Directory readDirectory(boolean mustBeCurrent) {
      return new Directory(0, List.of());
    }

    @Override
    public Directory confirmDirectory() {
      return readDirectory(/* mustBeCurrent= */ false);
    }

    @Override
    public CompletableFuture<Outcome> submitRouted(
        Transfer transfer, Predicate<Directory> isRouteValid) {
      return isRouteValid.test(confirmDirectory()) ? submit(transfer) : refuseTransfer(transfer);
    }

    @Override
    public CompletableFuture<Outcome> refuseTransfer(Transfer transfer) {
      return CompletableFuture.completedFuture(
          hasOpenSubmission
              ? new Outcome.Unknown("sent")
              : new Outcome.Refused(ErrorCode.BEHIND, ""));
    }

    @Override
    public Optional<TransferReceipt> findReservationEnd(long position) {
      throw new UnsupportedOperationException("the simulated ledger has no reservations");
    }

    @Override
    public void chooseKeyPolicy(KeyPolicy policy) {
      startRead();
      keyPolicy = requireNonNullElse(keyPolicy, policy);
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
      recordTransfer(transfer, this);
      Transfer correction =
          PaymentResolver.resolveTransfer(transfer, entriesByKey::get, true).findCorrection();
      if (correction != null) {
        recordTransfer(correction, this);
      }
      return CompletableFuture.completedFuture(
          requireNonNull(
              PaymentResolver.resolveTransfer(transfer, entriesByKey::get, true).findOutcome()));
    }

    /** Submits {@code transfer} in the format of the earlier releases, which a migration ends. */
    void submitLegacyTransfer(Transfer transfer) {
      if (migrationPosition.isEmpty()) {
        recordTransfer(transfer, this);
      }
    }

    @Override
    public Map<UUID, TransferReceipt> findEntries(List<UUID> keys) {
      if (!keys.isEmpty()) {
        startRead();
      }
      return keys.stream()
          .distinct()
          .filter(entriesByKey::containsKey)
          .collect(Collectors.toMap(key -> key, entriesByKey::get));
    }

    private void startRead() {
      callListener.accept(null);
      if (isDisconnected) {
        throw new CompletionException(new IOException("disconnected"));
      }
    }

    /** Builds the bank's index in {@code directory}, unless it is there. */
    EarlierPayments openPayments(Path directory, long position, FileOptions options) {
      Path indexDirectory = directory.resolve(lacksIndex ? "missing" : ledgerId.toString());
      try {
        if (!lacksIndex) {
          FeedIndexer.buildIndex(indexDirectory, position, SimulatedLedger.this::readFeed);
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      return new LegacyPayments(this, position, indexDirectory, options);
    }
  }

  Client createClient() {
    return new Client();
  }

  String getIndexName() {
    return ledgerId.toString();
  }

  void readFeed(long firstPosition, long endPosition, Consumer<List<TransferReceipt>> consumer) {
    consumer.accept(entries.subList((int) firstPosition, (int) endPosition));
  }

  /** Returns the settled and the failed payments. */
  List<TransferReceipt> listPayments() {
    return entries.stream()
        .filter(
            entry ->
                entry.getTransfer().amount() > 0 && entry.getEntry().findDuplicateKey() == null)
        .toList();
  }

  /** Returns the sender of each entry. */
  List<Client> listSenders() {
    return List.copyOf(senders);
  }

  Client getSender(TransferReceipt entry) {
    return senders.get((int) entry.getPosition());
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

  private void recordTransfer(Transfer transfer, Client sender) {
    List<UUID> keys = new PaymentKeys(transfer.id(), transfer.alternateId()).toList();
    if (entriesByKey.keySet().containsAll(keys)) {
      return;
    }
    TransferReceipt receipt = createReceipt(transfer);
    keys.forEach(key -> entriesByKey.putIfAbsent(key, receipt));
    if (receipt.getEntry().addsUetr()) {
      entriesByKey.put(deriveLinkId(transfer, receipt.getEntry().uetrLinkIndex()), receipt);
    }
    entries.add(receipt);
    senders.add(sender);
  }

  private static UUID deriveLinkId(Transfer transfer, int linkIndex) {
    return UetrLinks.deriveLinkId(Objects.requireNonNull(transfer.alternateId()), linkIndex);
  }

  private ResultCode selectResult(Transfer transfer) {
    if (entriesByKey.containsKey(transfer.id())) {
      return ResultCode.DUPLICATE_ID;
    }
    if (entriesByKey.containsKey(transfer.alternateId())) {
      return ResultCode.DUPLICATE_ALTERNATE_ID;
    }
    if (transfer.getKind() == TransferKind.CANCELLATION) {
      return ResultCode.CANCELLED;
    }
    if (transfer.amount() == 0) {
      return ResultCode.UNKNOWN_PAYER_ACCOUNT;
    }
    return transfer.payeeAccount() >= UNKNOWN_ACCOUNT
        ? ResultCode.UNKNOWN_PAYEE_ACCOUNT
        : paymentResult;
  }

  private TransferReceipt createReceipt(Transfer transfer) {
    TransferEntry entry =
        new TransferEntry(
            new EntryOrigin(0, 0, chainTime.toEpochMilli()),
            1,
            transfer,
            selectResult(transfer),
            new TransferLinks(0, 0, 1, 0, 1),
            null);
    while (entry.addsUetr()
        && entry.uetrLinkIndex() < UetrLinks.MAX_LINK_COUNT
        && entriesByKey.containsKey(deriveLinkId(transfer, entry.uetrLinkIndex()))) {
      entry = entry.withUetrLinkIndex(entry.uetrLinkIndex() + 1);
    }
    Checkpoint checkpoint =
        new Checkpoint(0, 0, entries.size(), MerkleHashes.hashLeaf(new byte[0]));
    Receipt receipt =
        new Receipt(
            new Certified<>(checkpoint, new SignatureSet(List.of())),
            new ProvenRange(entries.size(), List.of(entry.toBytes()), new MerkleProof(List.of())));
    return (TransferReceipt) EntryReceipt.listEntries(receipt).getFirst();
  }
}
