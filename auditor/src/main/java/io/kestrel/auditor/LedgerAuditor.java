package io.kestrel.auditor;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.CommandFailure;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.transfer.TransferKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Audits entries from position 0. The calling thread replays them, which cannot be parallelized,
 * and hands them on in chunks: to one thread for the Merkle root, one for keys and returns, one for
 * ID runs, and a pool for bank signatures.
 */
final class LedgerAuditor implements AutoCloseable {
  private static final int MAX_CHUNK_ENTRY_COUNT = 4096;
  private static final int MAX_CHUNK_REQUEST_COUNT = 256;
  private static final int MAX_QUEUED_CHUNK_COUNT = 64;
  private static final int BUFFERED_IDS_PER_PARTITION = 1024;

  private final Genesis genesis;
  private final EntryReplayer replayer;
  private final RootChecker rootChecker;
  private final DuplicateFinder duplicateFinder;
  private final ReturnChecker returnChecker;
  private final RunChecker runChecker;
  private final int checkpointCount;
  private final ExecutorService rootThread = Executors.newSingleThreadExecutor();
  private final ExecutorService idThread = Executors.newSingleThreadExecutor();
  private final ExecutorService runThread = Executors.newSingleThreadExecutor();
  private final ExecutorService signatureThreads =
      Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
  private final Deque<CompletableFuture<Optional<Finding>>> queuedChunks = new ArrayDeque<>();
  private final long[] entryCounts = new long[EntryKind.values().length];
  private List<byte[]> chunkEntries = new ArrayList<>();
  private List<Entry> decodedChunkEntries = new ArrayList<>();
  private List<RecordedRequest> chunkRequests = new ArrayList<>();
  private long size;
  private long requestCount;

  /** Prepares to audit a ledger that must have each of {@code checkpoints} as a prefix. */
  LedgerAuditor(Genesis genesis, List<TreeHead> checkpoints, Path temporaryDirectory)
      throws IOException {
    this.genesis = genesis;
    this.replayer = new EntryReplayer(genesis, Ed25519.INSTANCE);
    this.rootChecker = new RootChecker(checkpoints);
    genesis.listLineage().stream()
        .flatMap(network -> Stream.ofNullable(network.findRecovery()))
        .forEach(recovery -> rootChecker.addCheckpoint(recovery.prefix()));
    this.checkpointCount = checkpoints.size();
    this.duplicateFinder = new DuplicateFinder(temporaryDirectory, BUFFERED_IDS_PER_PARTITION);
    this.returnChecker = new ReturnChecker(temporaryDirectory, duplicateFinder);
    this.runChecker = new RunChecker(temporaryDirectory);
  }

  /**
   * Requires a prefix that nobody certified, so the report does not count it. Precedes all entries.
   */
  void expectPrefix(TreeHead head) {
    rootChecker.addCheckpoint(head);
  }

  /** Audits the next entry, or throws {@link AuditFailure} for it or an earlier one. */
  void addEntry(byte[] bytes) {
    Entry entry;
    try {
      entry = replayer.replayEntry(bytes);
    } catch (DecodeException | VerificationException exception) {
      throw createFailure(String.valueOf(exception.getMessage()));
    }
    if (entry instanceof TransferEntry transfer
        && transfer.transfer().getKind().isSubmitted()
        && !transfer.isCreditCopy()) {
      addToRequest(transfer.request(), bytes);
    }
    entryCounts[entry.getKind().ordinal()]++;
    chunkEntries.add(bytes);
    decodedChunkEntries.add(entry);
    size++;
    if (!replayer.isInsideRequest()
        && (chunkEntries.size() >= MAX_CHUNK_ENTRY_COUNT
            || chunkRequests.size() >= MAX_CHUNK_REQUEST_COUNT)) {
      submitChunk();
      if (queuedChunks.size() > MAX_QUEUED_CHUNK_COUNT) {
        if (awaitChunk(queuedChunks.element()) != null) {
          throw new AuditFailure(requireNonNull(findEarliest()));
        }
        var _ = queuedChunks.remove();
      }
    }
  }

  /** Returns the failure for a fault at the next position, or for an earlier finding. */
  AuditFailure createFailure(String reason) {
    return new AuditFailure(requireNonNullElse(findEarliest(), new Finding(size, reason)));
  }

  /** Returns the state after the entries so far. */
  Ledger getLedger() {
    return replayer.getLedger();
  }

  /** Completes the audit, or throws {@link AuditFailure}. */
  AuditReport finish() {
    if (replayer.isInsideRequest()) {
      throw createFailure(
          "the ledger ends inside a request, so it is truncated or still being written");
    }
    // A checkpoint gives only a range of positions, so any other finding is more precise.
    Finding finding = findEarliest();
    finding = finding != null ? finding : rootChecker.findMismatch();
    if (finding != null) {
      throw new AuditFailure(finding);
    }
    Map<String, Long> countByKind = new LinkedHashMap<>();
    for (EntryKind kind : EntryKind.values()) {
      countByKind.put(kind.getName(), entryCounts[kind.ordinal()]);
    }
    return new AuditReport(
        size, rootChecker.getRoot(), countByKind, requestCount, checkpointCount, sumBalances());
  }

  @Override
  public void close() throws IOException {
    try (duplicateFinder;
        returnChecker;
        runChecker) {
      List.of(rootThread, idThread, runThread, signatureThreads).forEach(ExecutorService::close);
    }
  }

  private void addToRequest(@Nullable RequestSignature signature, byte[] entry) {
    if (signature != null) {
      Bank bank = replayer.getLedger().findBank(signature.header().bankId());
      PublicKey key = bank == null ? null : bank.findKey(signature.header().keyId());
      chunkRequests.add(new RecordedRequest(size, signature, key, new ArrayList<>()));
      requestCount++;
    }
    chunkRequests.getLast().entries().add(entry);
  }

  private void submitChunk() {
    List<byte[]> entries = chunkEntries;
    List<RecordedRequest> requests = chunkRequests;
    List<Entry> decodedEntries = decodedChunkEntries;
    long firstPosition = size - entries.size();
    decodedChunkEntries = new ArrayList<>();
    chunkEntries = new ArrayList<>();
    chunkRequests = new ArrayList<>();
    queuedChunks.add(
        CompletableFuture.allOf(
                CompletableFuture.runAsync(() -> rootChecker.addEntries(entries), rootThread),
                CompletableFuture.runAsync(
                    () -> addIds(firstPosition, entries, decodedEntries), idThread),
                CompletableFuture.runAsync(() -> runChecker.addEntries(entries), runThread))
            .thenCombine(
                CompletableFuture.supplyAsync(() -> verifySignatures(requests), signatureThreads),
                (_, finding) -> finding));
  }

  private void addIds(long firstPosition, List<byte[]> entries, List<Entry> decodedEntries) {
    try {
      duplicateFinder.addEntries(firstPosition, entries);
      long position = firstPosition;
      for (Entry entry : decodedEntries) {
        TransferKey duplicateKey =
            entry instanceof TransferEntry transfer ? transfer.findDuplicateKey() : null;
        if (duplicateKey != null) {
          duplicateFinder.requireKey(duplicateKey, position);
        }
        returnChecker.addEntry(position++, entry);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Skips a request that another finding has cut short. */
  private Optional<Finding> verifySignatures(List<RecordedRequest> requests) {
    return requests.stream()
        .filter(request -> request.entries().size() == request.signature().getEntryCount())
        .flatMap(
            request ->
                Stream.ofNullable(
                    request.verifySignature(
                        new SigningContext(
                            Ed25519.INSTANCE,
                            genesis.getGenesisAt(request.position()).getNetworkId()))))
        .findFirst();
  }

  /** Completes the checks of all entries so far. */
  private @Nullable Finding findEarliest() {
    submitChunk();
    Finding earliest = null;
    while (!queuedChunks.isEmpty()) {
      earliest = Finding.selectEarlier(earliest, awaitChunk(queuedChunks.remove()));
    }
    earliest = Finding.selectEarlier(earliest, returnChecker.findFirstMismatch());
    earliest = Finding.selectEarlier(earliest, runChecker.findMismatch());
    return Finding.selectEarlier(earliest, duplicateFinder.findFirstDuplicate());
  }

  private static @Nullable Finding awaitChunk(CompletableFuture<Optional<Finding>> chunk) {
    try {
      return chunk.join().orElse(null);
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof UncheckedIOException cause) {
        throw new CommandFailure(
            "cannot write the temporary files, which take about 70 bytes per transfer: %s; choose another --temporary-directory"
                .formatted(cause.getMessage()),
            exception);
      }
      throw exception;
    }
  }

  private List<AuditReport.CurrencyTotal> sumBalances() {
    Map<String, AuditReport.CurrencyTotal> totals = new TreeMap<>();
    replayer
        .getLedger()
        .forEachAccount(
            account ->
                totals.merge(
                    account.currency(),
                    AuditReport.CurrencyTotal.fromAccount(account),
                    AuditReport.CurrencyTotal::add));
    for (AuditReport.CurrencyTotal total : totals.values()) {
      if (total.balanceSum().signum() != 0) {
        throw new AuditFailure(
            new Finding(
                size,
                "the balances in %s sum to %d, expected 0"
                    .formatted(total.currency(), total.balanceSum())));
      }
    }
    return List.copyOf(totals.values());
  }
}
