package io.kestrel.storage;

import io.kestrel.core.store.PositionRange;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.SegmentScanner;
import io.kestrel.storage.index.OfflineIndexer;
import io.kestrel.storage.index.RunLayout;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/**
 * Replaces the ID index of releases up to 0.3.0. A replica builds its runs from the entries, and
 * takes no writes meanwhile. So they can be built beforehand, while the earlier release still runs.
 */
public final class IndexUpgrade {
  private static final String FORMER_INDEX_DIRECTORY = "id-index";

  /** A start deletes the runs that end above its snapshot, so the newest ones stay small. */
  private static final long UNMERGED_ENTRY_COUNT = 1 << 22;

  private IndexUpgrade() {}

  /**
   * Builds the runs that {@code dataDirectory} lacks, and returns its entry count.
   *
   * @param onProgress receives each position
   * @throws UncheckedIOException if entries are missing, or a replica of this release is running
   */
  public static long buildRuns(Path dataDirectory, LongConsumer onProgress) throws IOException {
    FileSystemDirectory runs =
        FileSystemDirectory.create(dataDirectory.resolve(DirectoryStorage.ID_INDEX_DIRECTORY));
    long mergeLimit = FileStorage.estimateEntryCount(dataDirectory) - UNMERGED_ENTRY_COUNT;
    try (FileChannel _ = FileStorage.lockDirectory(runs.path());
        OfflineIndexer indexer = new OfflineIndexer(runs, RunLayout.DEFAULT, mergeLimit, _ -> {})) {
      return SegmentScanner.scanEntries(
          new FileSystemDirectory(dataDirectory.resolve(DirectoryStorage.ENTRIES_DIRECTORY)),
          new PositionRange(indexer.getSize(), Long.MAX_VALUE),
          (position, entry) -> {
            indexer.append(entry, 0, entry.length);
            onProgress.accept(position);
          });
    }
  }

  /** The caller holds the lock of {@code dataDirectory}. */
  static void deleteFormerIndex(Path dataDirectory) {
    Path path = dataDirectory.resolve(FORMER_INDEX_DIRECTORY);
    if (Files.isDirectory(path)) {
      FileSystemDirectory directory = new FileSystemDirectory(path);
      directory.listFiles("").stream()
          .filter(name -> Files.isRegularFile(path.resolve(name)))
          .forEach(directory::delete);
      // A mount point stays.
      var _ = path.toFile().delete();
    }
  }
}
