package io.kestrel.testkit.preload;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.sync.snapshot.Snapshot;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.storage.FileStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Builds a ledger with its snapshot and ID indexes. Signing runs on all cores and each index is
 * filled by its own thread, so the one thread that executes sets the pace.
 */
public final class Preloader {
  /** Bounds the entries that wait in memory for the disk. */
  private static final int ENTRY_COUNT_PER_FLUSH = 1 << 18;

  private final EntryStore entries;
  private final List<IndexLoader> indexLoaders;
  private final HistoryExecutor executor;
  private final CompletableFuture<?> storageFailure;
  private CompletableFuture<?> runningFlush = CompletableFuture.completedFuture(true);
  private long flushedSize;

  private Preloader(
      Genesis genesis, List<FileStorage> storages, CompletableFuture<?> storageFailure) {
    this.storageFailure = storageFailure;
    this.entries = storages.get(PreloadedLedger.ENTRIES_CLUSTER_ID).getStorage().entries();
    this.indexLoaders =
        storages.stream().map(storage -> new IndexLoader(storage.getStorage().idIndex())).toList();
    this.executor = new HistoryExecutor(genesis, entries);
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
    CompletableFuture<?> storageFailure = new CompletableFuture<>();
    List<FileStorage> storages = new ArrayList<>();
    try {
      for (int clusterId = 0; clusterId < genesis.getClusters().size(); clusterId++) {
        Path directory = PreloadedLedger.resolveClusterDirectory(workDirectory, clusterId);
        storages.add(
            FileStorage.open(directory, Runnable::run, storageFailure::completeExceptionally));
      }
      Preloader preloader = new Preloader(genesis, storages, storageFailure);
      setupCommands.forEach(command -> preloader.executor.executeCommand(command, startMillis));
      new RequestPrefetcher(source, startMillis, endMillis).forEachRequest(preloader::addRequest);
      Snapshot snapshot = preloader.finishBuild(endMillis);
      storages.forEach(FileStorage::awaitIndexCompaction);
      return new PreloadedLedger(workDirectory, snapshot);
    } finally {
      for (FileStorage storage : storages) {
        storage.close();
      }
    }
  }

  private void addRequest(RequestPrefetcher.DatedRequest dated) {
    Request request = dated.request();
    long firstPosition = executor.executeRequest(request, dated.timestampMillis());
    indexLoaders.get(request.getHeader().clusterId()).addRequest(request, firstPosition);
    if (firstPosition - flushedSize >= ENTRY_COUNT_PER_FLUSH) {
      startFlush();
    }
  }

  private Snapshot finishBuild(long endMillis) {
    startFlush();
    IntStream.range(0, indexLoaders.size())
        .mapToObj(clusterId -> indexLoaders.get(clusterId).finishLoad(clusterId, flushedSize))
        .toList()
        .forEach(this::awaitStorage);
    awaitStorage(runningFlush);
    return executor.createSnapshot(endMillis);
  }

  private void startFlush() {
    awaitStorage(runningFlush);
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    entries.flush(() -> durable.complete(true));
    runningFlush = durable;
    flushedSize = entries.getSize();
  }

  private void awaitStorage(CompletableFuture<?> operation) {
    CompletableFuture.anyOf(operation, storageFailure).join();
  }
}
