package io.kestrel.storage;

import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.index.RunLayout;

/**
 * The sizes of files and buffers. The simulator shrinks them, so that a short run rotates log files
 * and seals segments. {@code logFileBytes} and the layouts are part of the stored format.
 *
 * @param recentEntryBytes the memory for written entries and their Merkle nodes
 */
public record StorageSettings(
    int logFileBytes, SegmentLayout layout, int recentEntryBytes, RunLayout runLayout) {
  public static final StorageSettings DEFAULT =
      new StorageSettings(8 << 20, SegmentLayout.DEFAULT, 12 << 20, RunLayout.DEFAULT);
}
