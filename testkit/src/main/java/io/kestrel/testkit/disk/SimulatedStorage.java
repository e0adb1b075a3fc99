package io.kestrel.testkit.disk;

import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.storage.DirectoryStorage;
import io.kestrel.storage.StorageSettings;
import io.kestrel.storage.archive.ObjectStore;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskLoad;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.index.RunLayout;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Opens the real storage classes on a {@link SimulatedDisk}, with small files and buffers. */
public final class SimulatedStorage {
  /** A look-up tests each ID run, so the higher levels keep their count logarithmic. */
  public static final StorageSettings SETTINGS =
      new StorageSettings(
          32 << 10,
          new SegmentLayout(2, 6),
          4 << 10,
          new RunLayout(2, List.of(6, 8, 10, 12, 14, 16, 18)));

  private SimulatedStorage() {}

  /**
   * Opens the storage. A failed write throws {@code UncheckedIOException} from a disk task or from
   * the calling store method.
   *
   * @param diskThread runs one write or sync per task, after any delay and in any order
   * @param callbackThread runs durability callbacks and hashing tasks, in order
   */
  public static ReplicaStorage open(
      SimulatedDisk disk,
      Executor diskThread,
      Executor callbackThread,
      SignatureScheme scheme,
      RandomGenerator random) {
    return open(
        SETTINGS.runLayout(),
        _ -> new SimulatedObjectStore(),
        disk,
        diskThread,
        callbackThread,
        callbackThread,
        scheme,
        random);
  }

  /** Does the same with another layout of the ID runs, the stores of archives, and two stages. */
  public static ReplicaStorage open(
      RunLayout runLayout,
      Function<ArchiveLocation, ObjectStore> objectStores,
      SimulatedDisk disk,
      Executor diskThread,
      Executor orderingStage,
      Executor executionStage,
      SignatureScheme scheme,
      RandomGenerator random) {
    Directory root = disk.getRoot();
    return new DirectoryStorage(
            root,
            new StorageSettings(
                SETTINGS.logFileBytes(), SETTINGS.layout(), SETTINGS.recentEntryBytes(), runLayout),
            new StorageThreads(
                name ->
                    name.equals(StorageThreads.HASHING_QUEUE_NAME) ? executionStage : diskThread,
                orderingStage,
                executionStage,
                new DiskLoad(() -> 0, () -> 0)),
            objectStores,
            scheme,
            random)
        .getStorage();
  }
}
