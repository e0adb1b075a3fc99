package io.kestrel.testkit.preload;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.storage.FileStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** A ledger that {@link Preloader} has built. Thread-safe. */
public final class PreloadedLedger {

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

  static Path resolveDataDirectory(Path workDirectory) {
    return workDirectory.resolve("ledger");
  }

  /** Returns the number of entries, which includes those of the setup commands. */
  public long getSize() {
    return size;
  }

  /** Installs the ledger for a genesis voter that has never run. Immutable files are hard links. */
  public void install(Path dataDirectory) throws IOException {
    FileStorage.linkEntries(resolveDataDirectory(workDirectory), dataDirectory);
    FileStorage.linkIdIndex(resolveDataDirectory(workDirectory), dataDirectory);
    FileStorage.copyBalanceIndex(resolveDataDirectory(workDirectory), dataDirectory);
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
