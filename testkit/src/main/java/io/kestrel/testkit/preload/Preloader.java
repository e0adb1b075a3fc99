package io.kestrel.testkit.preload;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.index.IndexState;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.storage.FileStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Builds a ledger with its snapshot and ID runs. Signing runs on all cores and the runs are written
 * by another thread, so the one thread that executes sets the pace.
 */
public final class Preloader {
  /** Bounds the entries that wait in memory for the disk. */
  private static final int ENTRY_COUNT_PER_FLUSH = 1 << 18;

  private final EntryStore entries;
  private final IdStore idIndex;
  private final HistoryExecutor executor;
  private final CompletableFuture<?> storageFailure;
  private CompletableFuture<?> runningFlush = CompletableFuture.completedFuture(true);
  private long flushedSize;
  private final @Nullable PreloadArchiver archiver;
  private final SigningContext signing;
  private CompletableFuture<?> runningUpload = CompletableFuture.completedFuture(true);
  private long uploadCount;

  private Preloader(
      Genesis genesis,
      ReplicaStorage storage,
      CompletableFuture<?> storageFailure,
      @Nullable PreloadArchive archive) {
    archiver = archive == null ? null : new PreloadArchiver(archive, storage);
    signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
    this.storageFailure = storageFailure;
    this.entries = storage.entries();
    this.idIndex = storage.idIndex();
    this.executor = new HistoryExecutor(genesis, storage);
  }

  /**
   * Builds the ledger in {@code workDirectory}, which must be on the file system of the replicas.
   *
   * @param setupCommands signed commands that execute first, such as those that open accounts
   * @param source the requests, which are dated evenly from {@code startMillis} to {@code
   *     endMillis}
   */
  public static PreloadedLedger build(
      Genesis genesis,
      List<EncodedCommand> setupCommands,
      PreloadSource source,
      long startMillis,
      long endMillis,
      Path workDirectory)
      throws IOException {
    return build(genesis, setupCommands, source, startMillis, endMillis, workDirectory, null);
  }

  /** Does the same, and moves the old history to {@code archive} unless that is null. */
  public static PreloadedLedger build(
      Genesis genesis,
      List<EncodedCommand> setupCommands,
      PreloadSource source,
      long startMillis,
      long endMillis,
      Path workDirectory,
      @Nullable PreloadArchive archive)
      throws IOException {
    CompletableFuture<?> storageFailure = new CompletableFuture<>();
    try (FileStorage storage =
        FileStorage.open(
            PreloadedLedger.resolveDataDirectory(workDirectory),
            Runnable::run,
            storageFailure::completeExceptionally)) {
      Preloader preloader = new Preloader(genesis, storage.getStorage(), storageFailure, archive);
      setupCommands.forEach(command -> preloader.executor.executeCommand(command, startMillis));
      new RequestPrefetcher(source, startMillis, endMillis).forEachRequest(preloader::addRequest);
      return new PreloadedLedger(workDirectory, preloader.finishBuild(endMillis));
    }
  }

  private void addRequest(RequestPrefetcher.DatedRequest dated) {
    Request request = dated.request();
    long firstPosition = executor.executeRequest(request, dated.timestampMillis());

    if (firstPosition - flushedSize >= ENTRY_COUNT_PER_FLUSH) {
      if (archiver != null) {
        awaitStorage(runningFlush);
        startUploads(archiver);
      }
      startFlush();
    }
  }

  private Snapshot finishBuild(long endMillis) {
    if (archiver != null) {
      startFlush();
      awaitStorage(runningFlush);
      startUploads(archiver);
      awaitStorage(runningUpload);
      archiver.recordRanges(executor, signing, endMillis);
    }
    startFlush();
    awaitStorage(runningFlush);
    idIndex.replaceState(IndexState.createVerified(flushedSize).toBytes());
    return executor.createSnapshot(endMillis);
  }

  private void startFlush() {
    awaitStorage(runningFlush);
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    entries.flush(() -> durable.complete(true));
    long size = entries.getSize();
    runningFlush =
        CompletableFuture.allOf(
            durable,
            CompletableFuture.runAsync(
                () -> writeRuns(size),
                task -> Thread.ofPlatform().name("preload-index").start(task)));
    flushedSize = size;
  }

  private void startUploads(PreloadArchiver uploader) {
    for (; uploadCount < uploader.countExpiredRanges(flushedSize); uploadCount++) {
      awaitStorage(runningUpload);
      runningUpload =
          CompletableFuture.runAsync(
              uploader::archiveNextRange,
              task -> Thread.ofPlatform().name("preload-archive").start(task));
    }
  }

  private void writeRuns(long mergeLimit) {
    while (idIndex.isMaintenanceDue(mergeLimit, Set.of())) {
      var _ = idIndex.runMaintenanceStep(mergeLimit, Set.of());
    }
  }

  private void awaitStorage(CompletableFuture<?> operation) {
    CompletableFuture.anyOf(operation, storageFailure).join();
  }
}
