package io.kestrel.auditor;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.CommandFailure;
import io.kestrel.command.ProgressBar;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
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
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Audits entries from position 0, or from where an earlier audit ended. The calling thread replays
 * them, which cannot be parallelized, and hands them on in chunks: to one thread for the Merkle
 * root, one for keys and returns, one for ID runs, and a pool for bank signatures and {@link
 * AuditedKeys}.
 */
final class LedgerAuditor implements AutoCloseable {
  private static final int MAX_CHUNK_ENTRY_COUNT = 4096;
  private static final int MAX_CHUNK_REQUEST_COUNT = 256;
  private static final int MAX_QUEUED_CHUNK_COUNT = 64;
  private static final int BUFFERED_IDS_PER_PARTITION = 1024;

  private final AuditDirectory directory;
  private final AuditState previous;
  private final AuditedKeys auditedKeys;
  private final Genesis genesis;
  private final EntryReplayer replayer;
  private final RootChecker rootChecker;
  private final DuplicateFinder duplicateFinder;
  private final ReturnChecker returnChecker;
  private final RunChecker runChecker;
  private final KeyFindings keyFindings = new KeyFindings();
  private final int checkpointCount;
  private final ExecutorService rootThread = Executors.newSingleThreadExecutor();
  private final ExecutorService idThread = Executors.newSingleThreadExecutor();
  private final ExecutorService runThread = Executors.newSingleThreadExecutor();
  private final ExecutorService signatureThreads =
      Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
  private final Deque<CompletableFuture<Optional<Finding>>> queuedChunks = new ArrayDeque<>();
  private final long[] entryCounts;
  private List<byte[]> chunkEntries = new ArrayList<>();
  private List<Entry> decodedChunkEntries = new ArrayList<>();
  private List<RecordedRequest> chunkRequests = new ArrayList<>();
  private long size;
  private long requestCount;
  private boolean allowsKeyFindings;

  /** Prepares to audit a ledger that must have each of {@code checkpoints} as a prefix. */
  LedgerAuditor(
      Genesis genesis,
      List<TreeHead> checkpoints,
      AuditDirectory directory,
      Path temporaryDirectory)
      throws IOException {
    this.directory = directory;
    previous = directory.readState(genesis.getNetworkId());
    previous.keyFindings().forEach(keyFindings::addFinding);
    this.genesis = genesis;
    replayer =
        previous.replayerState().length == 0
            ? new EntryReplayer(genesis, Ed25519.INSTANCE)
            : EntryReplayer.resumeReplay(
                genesis, Ed25519.INSTANCE, new ByteReader(previous.replayerState()));
    size = previous.getResumePosition();
    entryCounts = previous.entryCounts().clone();
    requestCount = previous.requestCount();
    rootChecker = new RootChecker(previous);
    checkpoints.forEach(rootChecker::addCheckpoint);
    genesis.listLineage().stream()
        .flatMap(network -> Stream.ofNullable(network.findRecovery()))
        .forEach(recovery -> rootChecker.addCheckpoint(recovery.prefix()));
    checkpointCount = checkpoints.size();
    auditedKeys = new AuditedKeys(directory, previous.storedRuns());
    duplicateFinder = new DuplicateFinder(temporaryDirectory, BUFFERED_IDS_PER_PARTITION);
    returnChecker = new ReturnChecker(directory, previous, duplicateFinder, auditedKeys);
    runChecker = new RunChecker(directory.getFiles(), previous.builtRuns());
  }

  AuditState getPreviousState() {
    return previous;
  }

  /** Audits the entries of {@code source} that are new, or throws {@link AuditFailure}. */
  AuditReport auditSource(LedgerSource source, ProgressBar progress) {
    source.listUncertifiedPrefixes().forEach(rootChecker::addCheckpoint);
    long firstPosition = size;
    long estimatedSize = source.estimateSize();
    try {
      rootChecker.compareEarlierCheckpoints(source::readEntries);
      source.readEntries(
          new PositionRange(firstPosition, Long.MAX_VALUE),
          entry -> {
            addEntry(entry);
            source.onEntryReplayed(entry, getLedger());
            progress.update(size - firstPosition, Math.max(size, estimatedSize) - firstPosition);
          });
    } catch (LedgerSource.DamageException exception) {
      throw createFailure(String.valueOf(exception.getMessage()));
    }
    return finish();
  }

  /** Lets the next audit continue here. Follows {@link #finish}. */
  void saveState(List<Configuration> provedConfigurations) {
    directory.writeState(
        () -> {
          returnChecker.syncDigests();
          Encodable replayerState = replayer::encodeState;
          return new AuditState(
              previous.networkId(),
              System.currentTimeMillis(),
              new TreeHead(size, rootChecker.getRoot()),
              rootChecker.listSegmentRoots(),
              replayerState.toBytes(),
              entryCounts,
              requestCount,
              previous.digestSeed(),
              runChecker.listStoredRuns(),
              runChecker.listBuiltRuns(),
              provedConfigurations,
              keyFindings.listFindings());
        });
  }

  /** Audits the next entry, or throws {@link AuditFailure} for it or an earlier one. */
  void addEntry(byte[] bytes) {
    boolean isNew = size >= previous.head().size();
    Entry entry;
    try {
      entry = isNew ? replayer.replayEntry(bytes) : Entry.fromBytes(bytes);
    } catch (DecodeException | VerificationException exception) {
      throw createFailure(String.valueOf(exception.getMessage()));
    }
    if (isNew && entry instanceof TransferEntry transfer && RecordedRequest.isSigned(transfer)) {
      addToRequest(transfer.request(), bytes);
    }
    entryCounts[entry.getKind().ordinal()] += isNew ? 1 : 0;
    chunkEntries.add(bytes);
    decodedChunkEntries.add(entry);
    size++;
    if (!replayer.isInsideRequest()
        && (size == previous.head().size()
            || chunkEntries.size() >= MAX_CHUNK_ENTRY_COUNT
            || chunkRequests.size() >= MAX_CHUNK_REQUEST_COUNT)) {
      submitChunk();
      if (queuedChunks.size() > MAX_QUEUED_CHUNK_COUNT) {
        if (awaitChunk(queuedChunks.element()) != null) {
          throw AuditFailure.create(requireNonNull(findEarliest()), keyFindings);
        }
        var _ = queuedChunks.remove();
      }
    }
  }

  /** Returns the failure for a fault at the next position, or for an earlier finding. */
  AuditFailure createFailure(String reason) {
    return AuditFailure.create(
        requireNonNullElse(findEarliest(), new Finding(size, reason)), keyFindings);
  }

  /** Returns the state after the entries so far. */
  Ledger getLedger() {
    return replayer.getLedger();
  }

  /** Lets an audit with only findings on keys return them in its report. */
  void allowKeyFindings() {
    allowsKeyFindings = true;
  }

  /** Completes the audit, or throws {@link AuditFailure}. */
  AuditReport finish() {
    if (size < previous.head().size()) {
      throw createFailure(
          "the ledger ends here or earlier, but the audit in --state-directory reached size="
              + previous.head().size());
    }
    if (replayer.isInsideRequest()) {
      throw createFailure(
          "the ledger ends inside a request, so it is truncated or still being written");
    }
    // A checkpoint gives only a range of positions, so any other finding is more precise.
    Finding finding = findEarliest();
    if (finding != null) {
      throw AuditFailure.create(finding, keyFindings);
    }
    List<Finding> findings = new ArrayList<>(keyFindings.listFindings());
    Finding mismatch = rootChecker.findMismatch();
    if (mismatch != null) {
      findings.add(mismatch);
      throw new AuditFailure(findings, /* checkedSize= */ null);
    }
    List<AuditReport.CurrencyTotal> totals = sumBalances();
    if (!findings.isEmpty() && !allowsKeyFindings) {
      throw new AuditFailure(findings, size);
    }
    Map<String, Long> countByKind = new LinkedHashMap<>();
    for (EntryKind kind : EntryKind.values()) {
      countByKind.put(kind.getName(), entryCounts[kind.ordinal()]);
    }
    return new AuditReport(
        size,
        rootChecker.getRoot(),
        countByKind,
        requestCount,
        checkpointCount,
        totals,
        findings,
        ResumedAudit.fromState(previous));
  }

  @Override
  public void close() throws IOException {
    try (auditedKeys;
        duplicateFinder;
        returnChecker;
        runChecker) {
      List.of(rootThread, idThread, runThread, signatureThreads).forEach(ExecutorService::close);
    }
  }

  private void addToRequest(@Nullable RequestSignature signature, byte[] entry) {
    if (signature != null) {
      chunkRequests.add(RecordedRequest.createEmpty(size, signature, getLedger()));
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
    List<CompletableFuture<Void>> steps = new ArrayList<>();
    steps.add(CompletableFuture.runAsync(() -> rootChecker.addEntries(entries), rootThread));
    // The stored runs already have the keys of the entries that are reread below their end.
    boolean isIndexed = firstPosition < previous.getIndexedSize();
    if (!isIndexed) {
      steps.add(
          CompletableFuture.runAsync(
              () -> addIds(firstPosition, entries, decodedEntries), idThread));
      steps.add(CompletableFuture.runAsync(() -> runChecker.addEntries(entries), runThread));
    }
    Supplier<Optional<Finding>> independentChecks =
        () -> {
          if (!isIndexed) {
            auditedKeys.reportDuplicates(firstPosition, entries, keyFindings);
          }
          return verifySignatures(requests);
        };
    queuedChunks.add(
        CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
            .thenCombine(
                CompletableFuture.supplyAsync(independentChecks, signatureThreads),
                (_, finding) -> finding));
  }

  private void addIds(long firstPosition, List<byte[]> entries, List<Entry> decodedEntries) {
    try {
      duplicateFinder.addEntries(firstPosition, entries);
      long position = firstPosition;
      for (Entry entry : decodedEntries) {
        TransferKey duplicateKey =
            entry instanceof TransferEntry transfer ? transfer.findDuplicateKey() : null;
        if (duplicateKey != null
            && TransferIdIndex.isAbsent(auditedKeys.findPosition(duplicateKey))) {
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

  /** Completes the checks of all entries so far, and returns a finding that is not on keys. */
  private @Nullable Finding findEarliest() {
    submitChunk();
    Finding earliest = null;
    while (!queuedChunks.isEmpty()) {
      earliest = Finding.selectEarlier(earliest, awaitChunk(queuedChunks.remove()));
    }
    earliest = Finding.selectEarlier(earliest, returnChecker.findFirstMismatch());
    duplicateFinder.reportFindings(keyFindings);
    return Finding.selectEarlier(earliest, runChecker.findMismatch());
  }

  private static @Nullable Finding awaitChunk(CompletableFuture<Optional<Finding>> chunk) {
    try {
      return chunk.join().orElse(null);
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof UncheckedIOException cause) {
        throw new CommandFailure(
            "cannot write the temporary files, which take about 70 bytes per transfer: %s; choose another --temporary-directory or --state-directory"
                .formatted(cause.getMessage()),
            exception);
      }
      throw exception.getCause() instanceof CommandFailure cause ? cause : exception;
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
        throw AuditFailure.create(
            new Finding(
                size,
                "the balances in %s sum to %d, expected 0"
                    .formatted(total.currency(), total.balanceSum())),
            keyFindings);
      }
    }
    return List.copyOf(totals.values());
  }
}
