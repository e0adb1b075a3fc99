package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunFilter;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.store.SecondFilter;
import io.kestrel.core.store.SecondFilterStore;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import java.lang.foreign.MemorySegment;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores the second filters of each run in one file, which is read only after a match of the first.
 */
final class SecondFilterFiles implements SecondFilterStore {
  private static final String SUFFIX = ".second";

  private final Directory directory;
  private final Set<String> names = ConcurrentHashMap.newKeySet();

  SecondFilterFiles(Directory directory) {
    this.directory = directory;
    names.addAll(directory.listFiles(SUFFIX));
  }

  @Override
  public boolean hasFilters(IdRun run) {
    return names.contains(formatName(run));
  }

  @Override
  public byte @Nullable [] readFilters(RunManifest manifest, int firstPartition, int endPartition) {
    long offset = manifest.getHeader().getFilterOffset(firstPartition);
    return readLines(
        manifest, offset, (int) (manifest.getHeader().getFilterOffset(endPartition) - offset));
  }

  @Override
  public void writeFilters(RunManifest manifest, int firstPartition, byte[] filters) {
    try (DiskFile file =
        directory.openForWriting(formatName(manifest.getRun()) + RunFileLayout.TEMPORARY_SUFFIX)) {
      file.write(manifest.getHeader().getFilterOffset(firstPartition), filters, filters.length);
      file.startWriteback();
    }
  }

  @Override
  public synchronized void addFilters(RunManifest manifest) {
    String name = formatName(manifest.getRun());
    try (DiskFile file = directory.openForWriting(name + RunFileLayout.TEMPORARY_SUFFIX)) {
      file.sync();
    }
    directory.rename(name + RunFileLayout.TEMPORARY_SUFFIX, name);
    directory.sync();
    directory.evictFromCache(name);
    names.add(name);
  }

  /** Returns whether an intact filter shows that the run lacks a key. Blocks. */
  boolean excludesKey(RunManifest manifest, long[] keys, int keyOffset) {
    RunManifest.Header header = manifest.getHeader();
    int partition = manifest.findPartition(keys, keyOffset);
    long keyHash = IdRows.computeKeyHash(SecondFilter.computeSalt(header), keys, keyOffset);
    long offset =
        header.getFilterOffset(partition)
            + RunFilter.selectLineOffset(keyHash, header.getFilterBytes(partition));
    byte[] line = readLines(manifest, offset, RunFilter.LINE_BYTES);
    return line != null
        && !RunFilter.mayContainKey(
            keyHash, MemorySegment.ofArray(line).toArray(RunFilter.WORD), 0);
  }

  private byte @Nullable [] readLines(RunManifest manifest, long offset, int length) {
    String name = formatName(manifest.getRun());
    if (!names.contains(name)) {
      return null;
    }
    try (DiskFile file = directory.openForReading(name)) {
      byte[] lines = file == null ? new byte[0] : file.read(offset, length);
      SecondFilter.verifyLines(manifest.getHeader(), offset, length, lines);
      return lines;
    } catch (VerificationException _) {
      deleteFile(name);
      return null;
    }
  }

  private synchronized void deleteFile(String name) {
    names.remove(name);
    directory.delete(name);
  }

  private static String formatName(IdRun run) {
    return RunFileLayout.formatName(PositionRange.fromRun(run), SUFFIX);
  }
}
