package io.kestrel.storage;

import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.storage.archive.ObjectArchives;
import io.kestrel.storage.archive.ObjectStore;
import io.kestrel.storage.balances.FileBalanceIndex;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentStore;
import io.kestrel.storage.index.FileIdStore;
import io.kestrel.storage.log.FileLog;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The stores of one data directory, on a real or a simulated disk. */
public final class DirectoryStorage implements AutoCloseable {
  public static final String ID_INDEX_DIRECTORY = "id-runs";
  static final String BALANCE_INDEX_DIRECTORY = "balance-index";
  static final String LOG_DIRECTORY = "log";
  static final String EPOCH_KEYS_DIRECTORY = "epoch-keys";
  static final String ENTRIES_DIRECTORY = "entries";
  static final String PROOFS_DIRECTORY = "configurations";
  static final String SNAPSHOTS_DIRECTORY = "snapshots";

  private final FileLog log;
  private final SegmentStore entries;
  private final FileIdStore idIndex;
  private final FileBalanceIndex balanceIndex;
  private final FileProofStore proofs;
  private final ReplicaStorage storage;

  /** Opens the stores in {@code directory}. */
  public DirectoryStorage(
      Directory directory,
      StorageSettings settings,
      StorageThreads threads,
      Function<ArchiveLocation, ObjectStore> objectStores,
      SignatureScheme scheme,
      RandomGenerator random) {
    Directory root = new BadSectorDirectory(directory);
    Directory snapshots = root.openSubdirectory(SNAPSHOTS_DIRECTORY);
    // A killed process may have left a rename that is visible and not durable.
    snapshots.sync();
    log =
        new FileLog(
            root, openReloaded(root, LOG_DIRECTORY), settings.logFileBytes(), threads, random);
    entries =
        new SegmentStore(
            openReloaded(root, ENTRIES_DIRECTORY),
            settings.layout(),
            settings.recentEntryBytes(),
            threads);
    idIndex =
        new FileIdStore(
            root.openSubdirectory(ID_INDEX_DIRECTORY),
            settings.runLayout(),
            entries::readPackedEntries,
            entries,
            threads,
            random.nextLong());
    balanceIndex = new FileBalanceIndex(openReloaded(root, BALANCE_INDEX_DIRECTORY), entries);
    proofs = new FileProofStore(openReloaded(root, PROOFS_DIRECTORY));
    storage =
        new ReplicaStorage(
            log,
            entries,
            idIndex,
            balanceIndex,
            new FileSnapshotStore(snapshots),
            proofs,
            new FileEpochKeyStore(openReloaded(root, EPOCH_KEYS_DIRECTORY), scheme),
            new FileEvidenceStore(openReloaded(root, "evidence")),
            new ObjectArchives(objectStores, root, settings.layout()));
  }

  public ReplicaStorage getStorage() {
    return storage;
  }

  /** Completes all pending writes and closes the files. No other call may run or follow. */
  @Override
  public void close() {
    try (proofs;
        idIndex;
        balanceIndex;
        entries) {
      log.close();
    }
  }

  /**
   * Opens the directory of a store that changes files in place. Other files, such as snapshots, ID
   * runs and sealed segments, get their names only after a successful sync.
   */
  private static Directory openReloaded(Directory root, String name) {
    Directory directory = root.openSubdirectory(name);
    directory.listFiles("").stream()
        .filter(fileName -> !SegmentStore.isImmutableFile(fileName))
        .forEach(directory::reloadFromDisk);
    return directory;
  }
}
