package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunFilter;
import io.kestrel.core.store.RunManifest;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;

/**
 * The offsets in a run's file: a frame with the manifest, all filters, and then each partition's
 * directory and rows. The file of a remote run ends after the filters.
 */
record RunFileLayout(RunManifest.Header header, long filtersOffset) {
  static final String LOCAL_SUFFIX = ".run";
  static final String REMOTE_SUFFIX = ".filters";
  static final String TEMPORARY_SUFFIX = ".tmp";
  static final String FETCHED_SUFFIX = LOCAL_SUFFIX + TEMPORARY_SUFFIX;

  RunFileLayout(RunManifest.Header header) {
    this(
        header,
        Math.ceilDiv(Frames.HEADER_BYTES + header.computeManifestBytes(), RunFilter.LINE_BYTES)
            * (long) RunFilter.LINE_BYTES);
  }

  String formatName(String suffix) {
    return formatName(header.range(), suffix);
  }

  static String formatName(PositionRange range, String suffix) {
    return FileNames.formatName(range.start(), "-") + FileNames.formatName(range.end(), suffix);
  }

  long getFiltersBytes() {
    return header.getFilterOffset(header.getPartitionCount());
  }

  long getDirectoryOffset(int partition) {
    long partitionBytes = getDirectoryBytes(0) + (long) header.getRowCount(0) * IdRows.SIZE_BYTES;
    return filtersOffset + getFiltersBytes() + partition * partitionBytes;
  }

  int getDirectoryBytes(int partition) {
    return header.getBlockCount(partition) * RunManifest.DIRECTORY_RECORD_BYTES;
  }

  int getBlockBytes() {
    return IdRows.SIZE_BYTES << header.blockLevel();
  }
}
