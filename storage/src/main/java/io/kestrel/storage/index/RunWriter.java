package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.RunFilter;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes a run to a temporary file, one partition at a time. Not thread-safe. */
final class RunWriter implements AutoCloseable {
  final String temporaryName;
  final RunFileLayout layout;

  private final RunManifest.Header header;
  private final DiskFile file;
  private final ByteWriter partitionRecords = new ByteWriter();
  private final byte[] buffer;
  private int partition;

  RunWriter(Directory directory, String temporaryName, RunManifest.Header header) {
    this.temporaryName = temporaryName;
    this.header = header;
    layout = new RunFileLayout(header);
    file = directory.openForWriting(temporaryName);
    buffer = new byte[layout.getDirectoryBytes(0) + header.getRowCount(0) * IdRows.SIZE_BYTES];
  }

  /** Writes the start of a run's file, and makes the whole file durable. */
  static void writeManifest(DiskFile file, RunManifest manifest) {
    int length = (int) new RunFileLayout(manifest.getHeader()).filtersOffset();
    file.write(0, Arrays.copyOf(Frames.encode(0, manifest).toByteArray(), length), length);
    file.sync();
  }

  /** Writes a partition's filter, directory and rows, which {@code bytes} has in that order. */
  static void writeEncodedPartition(
      DiskFile file, RunManifest.Header header, int partition, byte[] bytes) {
    RunFileLayout fileLayout = new RunFileLayout(header);
    int filterBytes = header.getFilterBytes(partition);
    byte[] blocks = Arrays.copyOfRange(bytes, filterBytes, bytes.length);
    file.write(fileLayout.filtersOffset() + header.getFilterOffset(partition), bytes, filterBytes);
    file.writeUncached(fileLayout.getDirectoryOffset(partition), blocks, blocks.length);
    file.startWriteback();
  }

  /** Returns the row count of the next partition; 0 after the last. */
  int getNextRowCount() {
    return header.getRowCount(partition);
  }

  /** Writes the first {@link #getNextRowCount} of the sorted {@code rows}. */
  void writePartition(long[] rows, boolean isReadSoon) {
    int rowCount = getNextRowCount();
    int directoryBytes = layout.getDirectoryBytes(partition);
    int length = directoryBytes + rowCount * IdRows.SIZE_BYTES;
    ByteBuffer.wrap(buffer)
        .position(directoryBytes)
        .asLongBuffer()
        .put(rows, 0, rowCount * IdRows.WORD_COUNT);
    int recordOffset = 0;
    for (int offset = directoryBytes; offset < length; offset += layout.getBlockBytes()) {
      System.arraycopy(buffer, offset, buffer, recordOffset, IdRows.SIZE_BYTES);
      Hash.compute(
              Domain.ID_RUN_PART, buffer, offset, Math.min(layout.getBlockBytes(), length - offset))
          .copyTo(buffer, recordOffset + IdRows.SIZE_BYTES);
      recordOffset += RunManifest.DIRECTORY_RECORD_BYTES;
    }
    long filterOffset = header.getFilterOffset(partition);
    byte[] filter =
        RunFilter.buildFilter(
            header.computeSalt(), filterOffset, header.getFilterBytes(partition), rows, rowCount);
    partitionRecords
        .writeRaw(buffer, 0, IdRows.SIZE_BYTES)
        .write(Hash.compute(Domain.ID_RUN_PART, filter))
        .write(Hash.compute(Domain.ID_RUN_PART, buffer, 0, directoryBytes));
    file.write(layout.filtersOffset() + filterOffset, filter, filter.length);
    if (isReadSoon) {
      file.write(layout.getDirectoryOffset(partition), buffer, length);
    } else {
      file.writeUncached(layout.getDirectoryOffset(partition), buffer, length);
    }
    file.startWriteback();
    partition++;
  }

  /** Writes one filter of a remote run. */
  void writeFilter(int partitionIndex, byte[] filter) {
    file.write(
        layout.filtersOffset() + header.getFilterOffset(partitionIndex), filter, filter.length);
    file.startWriteback();
  }

  void finishFilters(RunManifest manifest) {
    writeManifest(file, manifest);
  }

  void finishFile() {
    writeManifest(file, new RunManifest(header, partitionRecords.toByteArray()));
  }

  @Override
  public void close() {
    file.close();
  }
}
