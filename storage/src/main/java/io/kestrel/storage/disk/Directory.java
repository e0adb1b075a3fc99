package io.kestrel.storage.disk;

import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A directory of a real or simulated disk. Thread-safe. An I/O error is an {@code
 * UncheckedIOException}. Created, renamed and deleted names survive a power loss only after {@link
 * #sync}.
 */
public interface Directory {
  /** Returns a subdirectory, creating it durably if it is absent. */
  Directory openSubdirectory(String name);

  /** Opens a file for reading and writing, creating it if it is absent. */
  DiskFile openForWriting(String name);

  /** Opens a file for reading, or returns null if it is absent. */
  @Nullable DiskFile openForReading(String name);

  /** Returns the names that end in {@code suffix}, in ascending order. */
  List<String> listFiles(String suffix);

  /** Renames a file atomically, replacing any file named {@code newName}. */
  void rename(String oldName, String newName);

  /** Deletes a file if it exists. */
  void delete(String name);

  void sync();

  /** Drops the cached pages of a synced file, so that the next read is from the disk. */
  default void evictFromCache(String name) {}

  /**
   * Makes a file that an earlier process wrote read as it is on the disk. After a failed sync,
   * Linux keeps the unwritten pages readable, and a later sync succeeds without writing them.
   */
  default void reloadFromDisk(String name) {
    try (DiskFile file = openForWriting(name)) {
      try {
        file.sync();
      } catch (UncheckedIOException _) {
        // This may be the first report of an earlier failure. Nobody has confirmed those bytes, and
        // the eviction drops them.
        file.sync();
      }
    }
    evictFromCache(name);
  }

  /** Returns a file's content, or null if it is absent. */
  default byte @Nullable [] readFile(String name) {
    try (DiskFile file = openForReading(name)) {
      return file == null ? null : file.read(0, Math.toIntExact(file.getSize()));
    }
  }
}
