package io.kestrel.core.store;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import java.util.Arrays;

/**
 * Describes an ID run, so that each of its parts can be verified alone. Immutable.
 *
 * <p>The run's sorted {@link IdRows} form blocks, and the blocks form partitions. A partition has a
 * {@link RunFilter}, and a directory with each block's first row and hash. The manifest has each
 * partition's first row, and the hashes of its filter and its directory.
 */
public final class RunManifest implements Encodable {
  public static final int MAX_SIZE_BYTES = 4 << 20;
  public static final int DIRECTORY_RECORD_BYTES = IdRows.SIZE_BYTES + Hash.SIZE;

  private static final int VERSION = 1;
  private static final int PARTITION_RECORD_BYTES = IdRows.SIZE_BYTES + 2 * Hash.SIZE;

  /**
   * What is known of a run before its rows are sorted.
   *
   * @param root the Merkle root of the entries of {@code range}
   * @param blockLevel a block has 2^blockLevel rows, and a partition as many blocks
   */
  public record Header(PositionRange range, Hash root, long rowCount, int blockLevel)
      implements Encodable {
    static Header decode(ByteReader reader) {
      reader.expectVersion("ID run manifest", VERSION);
      return new Header(
          new PositionRange(reader.readLong(), reader.readLong()),
          Hash.decode(reader),
          reader.readLong(),
          reader.readByte());
    }

    /** Returns the seed of the filters' hash, which no bank knows while the range is open. */
    public long computeSalt() {
      return BigEndian.getLong(root.toBytes(), 0);
    }

    public int getPartitionCount() {
      return (int) Math.ceilDiv(rowCount, getMaxPartitionRowCount());
    }

    public int getMaxPartitionRowCount() {
      return 1 << (2 * blockLevel);
    }

    public int getRowCount(int partition) {
      return Math.clamp(
          rowCount - (long) partition * getMaxPartitionRowCount(), 0, getMaxPartitionRowCount());
    }

    public int getBlockCount(int partition) {
      return Math.ceilDiv(getRowCount(partition), 1 << blockLevel);
    }

    public int getFilterBytes(int partition) {
      return RunFilter.computeSizeBytes(getRowCount(partition));
    }

    /** Returns the total size of the filters before {@code partition}, which may be the count. */
    public long getFilterOffset(int partition) {
      return partition == 0
          ? 0
          : (partition - 1L) * getFilterBytes(0) + getFilterBytes(partition - 1);
    }

    /** Returns the size of a partition's filter, directory and rows. */
    public int getPartitionBytes(int partition) {
      return getFilterBytes(partition)
          + getBlockCount(partition) * DIRECTORY_RECORD_BYTES
          + getRowCount(partition) * IdRows.SIZE_BYTES;
    }

    public int computeManifestBytes() {
      return toBytes().length + getPartitionCount() * PARTITION_RECORD_BYTES;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeLong(range.start()).writeLong(range.end());
      writer.write(root).writeLong(rowCount).writeByte(blockLevel);
    }
  }

  /** The block in which a key belongs, with the directory that proves it. */
  public record ProvedBlock(byte[] directory, byte[] block) implements Encodable {
    private static final int MAX_PART_BYTES = 16 << 10;

    public static ProvedBlock decode(ByteReader reader) {
      return new ProvedBlock(reader.readBytes(MAX_PART_BYTES), reader.readBytes(MAX_PART_BYTES));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBytes(directory).writeBytes(block);
    }
  }

  private final Header header;
  private final byte[] partitions;
  private final IdRun run;

  /** The first word of each partition's first row, which decides most searches. */
  private final long[] firstWords;

  /** Takes ownership of {@code partitions}, which has one record per partition. */
  public RunManifest(Header header, byte[] partitions) {
    this.header = header;
    this.partitions = partitions;
    run =
        new IdRun(
            header.range().start(),
            header.range().end(),
            Hash.compute(Domain.ID_RUN_MANIFEST, toBytes()));
    firstWords = new long[header.getPartitionCount()];
    Arrays.setAll(
        firstWords, index -> BigEndian.getLong(partitions, index * PARTITION_RECORD_BYTES));
  }

  /** Decodes bytes that are checksummed or verified. */
  public static RunManifest decode(ByteReader reader) {
    Header header = Header.decode(reader);
    return new RunManifest(
        header, reader.readRaw(header.getPartitionCount() * PARTITION_RECORD_BYTES));
  }

  /** Decodes a peer's manifest of {@code run}, or throws {@link VerificationException}. */
  public static RunManifest decodeVerified(IdRun run, byte[] bytes) {
    if (!Hash.compute(Domain.ID_RUN_MANIFEST, bytes).equals(run.hash())) {
      throw new VerificationException("the manifest does not have the hash of " + run);
    }
    return ByteReader.decode(bytes, RunManifest::decode);
  }

  public Header getHeader() {
    return header;
  }

  public IdRun getRun() {
    return run;
  }

  /** Returns the partition in which a key belongs. The run must not be empty. */
  public int findPartition(long[] keys, int keyOffset) {
    long word = keys[keyOffset];
    int low = 0;
    for (int count = firstWords.length; count > 1; count -= count >> 1) {
      // The sign of the halved difference replaces a branch that the CPU would mispredict.
      long difference = (word >> 1) - (firstWords[low + (count >> 1)] >> 1);
      low += (count >> 1) & ~(int) (difference >> 63);
    }
    return firstWords[low] >> 1 != word >> 1
        ? low
        : IdRows.findFloorIndex(partitions, PARTITION_RECORD_BYTES, keys, keyOffset);
  }

  /** Returns the block of a partition in which a key belongs. */
  public static int findBlock(byte[] directory, long[] keys, int keyOffset) {
    return IdRows.findFloorIndex(directory, DIRECTORY_RECORD_BYTES, keys, keyOffset);
  }

  /** Throws {@link VerificationException} unless {@code filters} are those of the partitions. */
  public void verifyFilters(int firstPartition, int endPartition, byte[] filters) {
    long firstOffset = header.getFilterOffset(firstPartition);
    long expectedBytes = header.getFilterOffset(endPartition) - firstOffset;
    if (filters.length != expectedBytes) {
      throw new VerificationException(
          "filters of %s have sizeBytes=%d, expected %d"
              .formatted(run, filters.length, expectedBytes));
    }
    for (int partition = firstPartition; partition < endPartition; partition++) {
      int offset = (int) (header.getFilterOffset(partition) - firstOffset);
      Hash actual =
          Hash.compute(Domain.ID_RUN_PART, filters, offset, header.getFilterBytes(partition));
      int hashOffset = partition * PARTITION_RECORD_BYTES + IdRows.SIZE_BYTES;
      requireHash("filter", actual, partitions, hashOffset);
    }
  }

  /** Throws unless {@code bytes} are the filter, the directory and the rows of a partition. */
  public void verifyPartition(int partition, byte[] bytes) {
    if (bytes.length != header.getPartitionBytes(partition)) {
      throw new VerificationException(
          "partition=%d of %s has sizeBytes=%d, expected %d"
              .formatted(partition, run, bytes.length, header.getPartitionBytes(partition)));
    }
    int filterBytes = header.getFilterBytes(partition);
    int offset = filterBytes + header.getBlockCount(partition) * DIRECTORY_RECORD_BYTES;
    byte[] directory = Arrays.copyOfRange(bytes, filterBytes, offset);
    verifyFilters(partition, partition + 1, Arrays.copyOf(bytes, filterBytes));
    verifyDirectory(partition, directory);
    int blockBytes = IdRows.SIZE_BYTES << header.blockLevel();
    for (int block = 0; offset < bytes.length; block++, offset += blockBytes) {
      verifyBlock(directory, block, bytes, offset, Math.min(blockBytes, bytes.length - offset));
    }
  }

  public void verifyDirectory(int partition, byte[] directory) {
    int hashOffset = (partition + 1) * PARTITION_RECORD_BYTES - Hash.SIZE;
    requireHash("directory", Hash.compute(Domain.ID_RUN_PART, directory), partitions, hashOffset);
  }

  /** Verifies the block at {@code offset} of {@code bytes} against a verified directory. */
  public void verifyBlock(byte[] directory, int blockIndex, byte[] bytes, int offset, int length) {
    Hash actual = Hash.compute(Domain.ID_RUN_PART, bytes, offset, length);
    int hashOffset = blockIndex * DIRECTORY_RECORD_BYTES + IdRows.SIZE_BYTES;
    requireHash("block", actual, directory, hashOffset);
  }

  /**
   * Returns a key's position in this run, or {@link TransferIdIndex#ABSENT}.
   *
   * @throws VerificationException unless {@code proved} is the block in which the key belongs
   */
  public long findPosition(long[] keys, int keyOffset, ProvedBlock proved) {
    byte[] block = proved.block();
    verifyDirectory(findPartition(keys, keyOffset), proved.directory());
    verifyBlock(
        proved.directory(), findBlock(proved.directory(), keys, keyOffset), block, 0, block.length);
    int offset =
        IdRows.findFloorIndex(block, IdRows.SIZE_BYTES, keys, keyOffset) * IdRows.SIZE_BYTES;
    return IdRows.compareKeys(block, offset, keys, keyOffset) == 0
        ? run.start() + BigEndian.getInt(block, offset + IdRows.SIZE_BYTES - Integer.BYTES)
        : TransferIdIndex.ABSENT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(header).writeRaw(partitions);
  }

  private void requireHash(String partName, Hash actual, byte[] records, int hashOffset) {
    Hash expected = Hash.decode(new ByteReader(records, hashOffset, Hash.SIZE));
    if (!actual.equals(expected)) {
      throw new VerificationException(
          "a %s of %s has hash=%s, expected %s".formatted(partName, run, actual, expected));
    }
  }
}
