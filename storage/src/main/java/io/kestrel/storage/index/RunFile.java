package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunFilter;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An open local or remote run. Thread-safe. Its reads throw {@link VerificationException} on
 * damage.
 */
final class RunFile implements AutoCloseable {
  /** This many lines of filters are loaded before any is tested, so their cache misses overlap. */
  private static final int PROBE_GROUP_SIZE = 32;

  final String name;
  final RunManifest manifest;
  final RunReader reader;

  private final RunManifest.Header header;
  private final RunFileLayout layout;
  private final DiskFile file;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment filters;
  private final long salt;

  /** A race only repeats a verification. */
  private final boolean[] isFilterVerified;

  /** The arrays that one look-up uses for all runs. */
  static final class Probe {
    private final long[] keys;
    private final int[] keyIndexes;
    private final long[] keyHashes;
    private final long[] lineOffsets;
    private final long[] lines;

    Probe(long[] keys) {
      this(keys, new int[keys.length / IdRows.WORD_COUNT]);
      for (int index = 0; index < keyIndexes.length; index++) {
        keyIndexes[index] = index;
      }
    }

    /** Probes only the keys at {@code keyIndexes}. */
    Probe(long[] keys, int[] keyIndexes) {
      this.keys = keys;
      this.keyIndexes = keyIndexes;
      keyHashes = new long[Math.min(PROBE_GROUP_SIZE, keyIndexes.length)];
      lineOffsets = new long[keyHashes.length];
      lines = new long[keyHashes.length * RunFilter.LINE_WORD_COUNT];
    }
  }

  private RunFile(String name, RunManifest manifest, RunFileLayout layout, DiskFile file) {
    this.name = name;
    this.manifest = manifest;
    this.layout = layout;
    this.file = file;
    reader = new RunReader(manifest, file);
    header = manifest.getHeader();
    filters = file.mapRange(layout.filtersOffset(), layout.getFiltersBytes(), arena);
    salt = header.computeSalt();
    isFilterVerified = new boolean[header.getPartitionCount()];
  }

  /** Returns null if the file is absent, has a damaged manifest, or ends within its filters. */
  static @Nullable RunFile open(Directory directory, String name) {
    DiskFile file = directory.openForReading(name);
    if (file == null) {
      return null;
    }
    RunManifest manifest = RunReader.readManifest(file);
    if (manifest != null) {
      RunFileLayout layout = new RunFileLayout(manifest.getHeader());
      if (file.getSize() >= layout.getDirectoryOffset(0)) {
        return new RunFile(name, manifest, layout, file);
      }
    }
    file.close();
    return null;
  }

  IdRun getRun() {
    return manifest.getRun();
  }

  PositionRange getRange() {
    return header.range();
  }

  boolean isLocal() {
    return name.endsWith(RunFileLayout.LOCAL_SUFFIX);
  }

  int getBlockBytes() {
    return layout.getBlockBytes();
  }

  /** Passes the index of each key that this run may have to {@code onMatch}. */
  void probeFilters(Probe probe, IntConsumer onMatch) {
    try {
      probeMappedFilters(probe, onMatch);
    } catch (InternalError error) {
      // The JVM reports a failed read of a mapped page in this way.
      throw new VerificationException("cannot read the filters of %s: %s".formatted(name, error));
    }
  }

  private void probeMappedFilters(Probe probe, IntConsumer onMatch) {
    int keyCount = header.rowCount() == 0 ? 0 : probe.keyIndexes.length;
    for (int first = 0; first < keyCount; first += PROBE_GROUP_SIZE) {
      int count = Math.min(PROBE_GROUP_SIZE, keyCount - first);
      locateLines(probe, first, count);
      loadLines(probe, count);
      for (int index = 0; index < count; index++) {
        int line = index * RunFilter.LINE_WORD_COUNT;
        if (!RunFilter.isLineIntact(salt + probe.lineOffsets[index], probe.lines, line)) {
          throw new VerificationException(
              "the filter line at offset=%d of %s has a wrong checksum"
                  .formatted(probe.lineOffsets[index], name));
        }
        if (RunFilter.mayContainKey(probe.keyHashes[index], probe.lines, line)) {
          onMatch.accept(probe.keyIndexes[first + index]);
        }
      }
    }
  }

  /** Closing an arena interrupts every thread, which a simulated disk's copy does not need. */
  @Override
  public void close() {
    if (filters.isMapped()) {
      arena.close();
    }
    file.close();
  }

  /** A filter's first use reads it from the file and verifies it. */
  private void locateLines(Probe probe, int firstKey, int count) {
    int lastPartition = isFilterVerified.length - 1;
    int filterBytes = header.getFilterBytes(0);
    int lastFilterBytes = header.getFilterBytes(lastPartition);
    for (int index = 0; index < count; index++) {
      int keyOffset = probe.keyIndexes[firstKey + index] * IdRows.WORD_COUNT;
      int partition = manifest.findPartition(probe.keys, keyOffset);
      if (!isFilterVerified[partition]) {
        var _ = reader.readFilters(partition, partition + 1);
        isFilterVerified[partition] = true;
      }
      long keyHash = IdRows.computeKeyHash(salt, probe.keys, keyOffset);
      probe.keyHashes[index] = keyHash;
      probe.lineOffsets[index] =
          (long) partition * filterBytes
              + RunFilter.selectLineOffset(
                  keyHash, partition == lastPartition ? lastFilterBytes : filterBytes);
    }
  }

  private void loadLines(Probe probe, int count) {
    for (int word = 0; word < RunFilter.LINE_WORD_COUNT; word++) {
      for (int index = 0; index < count; index++) {
        probe.lines[index * RunFilter.LINE_WORD_COUNT + word] =
            filters.get(RunFilter.WORD, probe.lineOffsets[index] + (long) word * Long.BYTES);
      }
    }
  }
}
