package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a run's file. Its reads throw {@link VerificationException} on damage. */
final class RunReader {
  final RunManifest manifest;

  private final RunManifest.Header header;
  private final RunFileLayout layout;
  private final DiskFile file;

  RunReader(RunManifest manifest, DiskFile file) {
    this.manifest = manifest;
    this.file = file;
    header = manifest.getHeader();
    layout = new RunFileLayout(header);
  }

  /** Returns null if the frame at the start of {@code file} is damaged. */
  static @Nullable RunManifest readManifest(DiskFile file) {
    ByteReader frame = Frames.read(file, 0, RunManifest.MAX_SIZE_BYTES, 0);
    return frame == null ? null : RunManifest.decode(frame);
  }

  byte[] readFilters(int firstPartition, int endPartition) {
    long offset = header.getFilterOffset(firstPartition);
    byte[] bytes =
        file.read(
            layout.filtersOffset() + offset, (int) (header.getFilterOffset(endPartition) - offset));
    manifest.verifyFilters(firstPartition, endPartition, bytes);
    return bytes;
  }

  /** Returns the block in which a key belongs, which {@link RunManifest#findPosition} verifies. */
  RunManifest.ProvedBlock readBlock(long[] keys, int keyOffset) {
    int partition = manifest.findPartition(keys, keyOffset);
    byte[] directory = readDirectory(partition);
    return new RunManifest.ProvedBlock(
        directory, readBlocks(partition, RunManifest.findBlock(directory, keys, keyOffset), 1));
  }

  /** Returns the verified filter, directory and rows of a partition. */
  byte[] readPartition(int partition) {
    byte[] bytes = new byte[header.getPartitionBytes(partition)];
    int filterBytes = header.getFilterBytes(partition);
    int blocksBytes = bytes.length - filterBytes;
    // A read fills the start of its buffer, so the blocks move up to make room for the filter.
    file.readInto(layout.getDirectoryOffset(partition), bytes, blocksBytes);
    System.arraycopy(bytes, 0, bytes, filterBytes, blocksBytes);
    file.readInto(layout.filtersOffset() + header.getFilterOffset(partition), bytes, filterBytes);
    manifest.verifyPartition(partition, bytes);
    return bytes;
  }

  /** The caller verifies the result. */
  byte[] readDirectory(int partition) {
    return file.read(layout.getDirectoryOffset(partition), layout.getDirectoryBytes(partition));
  }

  /** Returns up to {@code maxCount} blocks of a partition, which the caller verifies. */
  byte[] readBlocks(int partition, int firstBlock, int maxCount) {
    int offset = firstBlock * layout.getBlockBytes();
    byte[] blocks =
        new byte
            [Math.min(
                maxCount * layout.getBlockBytes(),
                header.getRowCount(partition) * IdRows.SIZE_BYTES - offset)];
    file.readInto(
        layout.getDirectoryOffset(partition) + layout.getDirectoryBytes(partition) + offset,
        blocks,
        blocks.length);
    return blocks;
  }
}
