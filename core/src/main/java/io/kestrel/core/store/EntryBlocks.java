package io.kestrel.core.store;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;

/**
 * Consecutive entries as the blocks of a message. The positions that the blocks state are
 * unverified. Not thread-safe.
 */
public final class EntryBlocks extends AbstractList<byte[]> implements Encodable {
  /** Bounds what the compressed blocks of one message expand to. */
  public static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

  private static final int MAX_BLOCK_ENTRY_COUNT = 1 << 15;

  private final List<EntryBlock> blocks;

  /** The index after each block's last entry. */
  private final int[] endIndexes;

  private int cachedBlockIndex = -1;
  private PackedEntries cachedEntries = PackedEntries.copyOf(List.of());

  /** No block may be empty. */
  public EntryBlocks(List<EntryBlock> blocks) {
    this.blocks = List.copyOf(blocks);
    endIndexes = new int[blocks.size()];
    for (int index = 0, entryCount = 0; index < endIndexes.length; index++) {
      entryCount += blocks.get(index).getEntryCount();
      endIndexes[index] = entryCount;
    }
  }

  /**
   * Returns {@code entries} itself if it consists of blocks, and otherwise an uncompressed copy.
   */
  public static EntryBlocks copyOf(List<byte[]> entries) {
    if (entries instanceof EntryBlocks blocks) {
      return blocks;
    }
    return new EntryBlocks(
        entries.stream()
            .gather(Gatherers.windowFixed(MAX_BLOCK_ENTRY_COUNT))
            .map(window -> EntryBlock.copyOf(0, window))
            .toList());
  }

  /** Decodes at most {@code maxCount} entries. The result shares the buffer of {@code reader}. */
  public static EntryBlocks decode(ByteReader reader, int maxCount) {
    List<EntryBlock> blocks = reader.readList(maxCount, EntryBlock::decode);
    long entryCount = 0;
    long decompressedBytes = 0;
    for (EntryBlock block : blocks) {
      entryCount += block.getEntryCount();
      decompressedBytes += block.isCompressed() ? block.getPlainBytes() : 0;
      if (block.getEntryCount() == 0 || entryCount > maxCount) {
        throw new DecodeException(
            "entryCount=%d, expected at most %d, and no empty block"
                .formatted(entryCount, maxCount));
      }
    }
    if (decompressedBytes > MAX_DECOMPRESSED_BYTES) {
      throw new DecodeException(
          "decompressedBytes=%d, expected at most %d"
              .formatted(decompressedBytes, MAX_DECOMPRESSED_BYTES));
    }
    return new EntryBlocks(blocks);
  }

  public List<EntryBlock> getBlocks() {
    return blocks;
  }

  /** Returns the size of the entries and their lengths without compression. */
  public int countPlainBytes() {
    return blocks.stream().mapToInt(EntryBlock::getPlainBytes).sum();
  }

  public int getEncodedSizeBytes() {
    return Integer.BYTES + blocks.stream().mapToInt(EntryBlock::getEncodedBytes).sum();
  }

  /** Returns a copy of an entry, or throws {@link DecodeException} if it cannot be decompressed. */
  @Override
  public byte[] get(int index) {
    int found = Arrays.binarySearch(endIndexes, Objects.checkIndex(index, size()));
    int blockIndex = found >= 0 ? found + 1 : ~found;
    if (blockIndex != cachedBlockIndex) {
      cachedEntries = blocks.get(blockIndex).readEntries();
      cachedBlockIndex = blockIndex;
    }
    return cachedEntries.get(index - endIndexes[blockIndex] + cachedEntries.size());
  }

  @Override
  public int size() {
    return endIndexes.length == 0 ? 0 : endIndexes[endIndexes.length - 1];
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(blocks);
  }
}
