package io.kestrel.testkit.preload;

import io.kestrel.core.sync.snapshot.Snapshot;
import io.kestrel.storage.FileStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** A ledger that {@link Preloader} has built. Thread-safe. */
public final class PreloadedLedger {
  /** Each cluster's directory holds its ID index, and this cluster's also holds the entries. */
  static final int ENTRIES_CLUSTER_ID = 0;

  private final Path workDirectory;
  private final long snapshotSequence;
  private final byte[] snapshotBytes;
  private final long size;

  PreloadedLedger(Path workDirectory, Snapshot snapshot) {
    this.workDirectory = workDirectory;
    this.snapshotSequence = snapshot.sequence();
    this.snapshotBytes = snapshot.toBytes();
    this.size = snapshot.frontier().getSize();
  }

  static Path resolveClusterDirectory(Path workDirectory, int clusterId) {
    return workDirectory.resolve("cluster-" + clusterId);
  }

  /** Returns the number of entries, which includes those of the setup commands. */
  public long getSize() {
    return size;
  }

  /** Installs the ledger for a genesis voter that has never run. Immutable files are hard links. */
  public void install(int clusterId, Path dataDirectory) throws IOException {
    FileStorage.linkEntries(
        resolveClusterDirectory(workDirectory, ENTRIES_CLUSTER_ID), dataDirectory);
    FileStorage.linkIdIndex(resolveClusterDirectory(workDirectory, clusterId), dataDirectory);
    CompletableFuture<?> storageFailure = new CompletableFuture<>();
    try (FileStorage storage =
        FileStorage.open(dataDirectory, Runnable::run, storageFailure::completeExceptionally)) {
      storage.getStorage().snapshots().write(snapshotSequence, snapshotBytes);
    }
    if (storageFailure.isDone()) {
      throw new IOException(
          "cannot write dataDirectory=" + dataDirectory, storageFailure.exceptionNow());
    }
  }
}
