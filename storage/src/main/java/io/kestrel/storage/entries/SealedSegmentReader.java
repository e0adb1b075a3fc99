package io.kestrel.storage.entries;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.EntryBlock;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link SealedSegmentWriter} wrote from an untrusted source. Every entry and node that
 * it returns is verified against the segment's Merkle root. Invalid bytes cause a {@link
 * VerificationException}; the source's own exceptions pass through. Thread-safe if the source is.
 */
public final class SealedSegmentReader implements ArchiveStore.Segment {
  /** Covers a block's headers and nodes. */
  private static final int FRAME_MARGIN_BYTES = 1024;

  /** A longer frame is not compressed. */
  private static final int MAX_READ_BYTES = EntryBlock.MAX_DECOMPRESSED_BYTES + FRAME_MARGIN_BYTES;

  private final ByteRangeSource source;
  private final SegmentLayout layout;
  private final PositionRange segment;
  private final SegmentIndex index;

  private SealedSegmentReader(
      ByteRangeSource source, SegmentLayout layout, PositionRange segment, SegmentIndex index) {
    this.source = source;
    this.layout = layout;
    this.segment = segment;
    this.index = index;
  }

  /**
   * Reads the index with one call of {@code source}, and verifies its nodes. Without {@code
   * expectedRoot}, the caller verifies the root.
   */
  public static SealedSegmentReader open(
      ByteRangeSource source,
      SegmentLayout layout,
      long segmentIndex,
      @Nullable Hash expectedRoot) {
    PositionRange segment = layout.getSegmentRange(segmentIndex);
    SegmentIndex index = convertDecodeException(segment, () -> readIndex(source, layout, segment));
    SealedSegmentReader reader = new SealedSegmentReader(source, layout, segment, index);
    Hash root = reader.verifyIndexNode(layout.segmentLevel(), segmentIndex);
    if (expectedRoot != null && !root.equals(expectedRoot)) {
      throw createFailure(segment, "root=%s, expected root=%s".formatted(root, expectedRoot));
    }
    return reader;
  }

  public PositionRange getRange() {
    return segment;
  }

  /**
   * Returns consecutive entries from {@code range.start}, stopping after {@code maxBytes} or at the
   * end of the segment.
   */
  @Override
  public List<byte[]> readEntries(PositionRange range, int maxBytes) {
    Objects.checkIndex(range.start() - segment.start(), segment.end() - segment.start());
    List<byte[]> entries = new ArrayList<>();
    long end = Math.min(range.end(), segment.end());
    long position = range.start();
    long totalBytes = 0;
    while (position < end && totalBytes < maxBytes) {
      Deque<StoredBlock> blocks = readBlocks(position, end, maxBytes - totalBytes);
      while (!blocks.isEmpty() && totalBytes < maxBytes) {
        StoredBlock block = verifyEntries(blocks.removeFirst());
        for (; position < Math.min(end, block.getEnd()) && totalBytes < maxBytes; position++) {
          entries.add(block.getEntry(position));
          totalBytes += entries.getLast().length;
        }
      }
    }
    return entries;
  }

  /** Returns a node within the segment. One below the block level costs a read. */
  @Override
  public Hash getNode(int level, long nodeIndex) {
    if (level < 0
        || level > layout.segmentLevel()
        || nodeIndex < segment.start() >>> level
        || nodeIndex >= segment.end() >>> level) {
      throw new MissingNodeException(level, nodeIndex);
    }
    if (level >= layout.blockLevel()) {
      return index.getNode(level, nodeIndex);
    }
    MerkleFrontier subtree = new MerkleFrontier();
    readEntries(new PositionRange(nodeIndex << level, (nodeIndex + 1) << level), Integer.MAX_VALUE)
        .forEach(subtree::append);
    return subtree.getRoot();
  }

  /** Reads and verifies every block. With {@link #open}, that covers each byte of the source. */
  public void verifyBlocks() {
    for (long position = segment.start(); position < segment.end(); ) {
      Deque<StoredBlock> blocks = readBlocks(position, segment.end(), MAX_READ_BYTES);
      while (!blocks.isEmpty()) {
        position = verifyEntries(blocks.removeFirst()).getEnd();
      }
    }
  }

  private static SegmentIndex readIndex(
      ByteRangeSource source, SegmentLayout layout, PositionRange segment) {
    int indexFrameBytes = Frames.HEADER_BYTES + SegmentIndex.computeFullSizeBytes(layout);
    int tailBytes = indexFrameBytes + Frames.HEADER_BYTES + SegmentTrailer.BODY_BYTES;
    long indexOffset = source.getSize() - tailBytes;
    List<ByteReader> frames = new ArrayList<>();
    if (indexOffset < 0
        || RecordFile.visitRecords(source.read(indexOffset, tailBytes), indexOffset, frames::add)
            != tailBytes
        || frames.size() != 2) {
      throw createFailure(segment, "its index or trailer is damaged");
    }
    SegmentIndex index = SegmentIndex.decode(frames.getFirst(), layout, segment.start());
    ByteReader trailer = frames.getLast();
    long maxFrameBytes =
        ((long) ProvenRange.MAX_ENTRY_BYTES + FRAME_MARGIN_BYTES) << layout.blockLevel();
    if (!index.hasFullBlocks(maxFrameBytes)
        || index.getBlocksEndOffset() != indexOffset
        || !Arrays.equals(
            trailer.readRaw(trailer.getRemaining()), new SegmentTrailer(indexOffset).toBytes())) {
      throw createFailure(
          segment, "its index does not list full blocks up to offset=" + indexOffset);
    }
    return index;
  }

  private Hash verifyIndexNode(int level, long nodeIndex) {
    Hash node = index.getNode(level, nodeIndex);
    if (level > layout.blockLevel()
        && !node.equals(
            MerkleHashes.hashChildren(
                verifyIndexNode(level - 1, 2 * nodeIndex),
                verifyIndexNode(level - 1, 2 * nodeIndex + 1)))) {
      throw createFailure(
          segment,
          "the node of level=%d index=%d is not the hash of its children"
              .formatted(level, nodeIndex));
    }
    return node;
  }

  /** Returns at least the block with {@code position}. The entries are not verified yet. */
  private Deque<StoredBlock> readBlocks(long position, long end, long maxBytes) {
    SegmentIndex.BlockLocation span =
        index.findBlocks(position, end, Math.min(maxBytes, MAX_READ_BYTES));
    if (span.length() > MAX_READ_BYTES) {
      verifyLongBlock(span, position >>> layout.blockLevel());
    }
    byte[] bytes = source.read(span.fileOffset(), span.length());
    Deque<StoredBlock> blocks = new ArrayDeque<>();
    long blockEnd = layout.getBlockEnd(position);
    for (int offset = 0; offset < span.length(); blockEnd = layout.getBlockEnd(blockEnd)) {
      SegmentIndex.BlockLocation location = index.findBlocks(blockEnd - 1, blockEnd, 0);
      int bodyBytes = location.length() - Frames.HEADER_BYTES;
      ByteReader frame = Frames.decode(bytes, offset, location.fileOffset());
      if (frame == null || frame.getRemaining() != bodyBytes) {
        throw createFailure(
            segment, "the block at offset=%d is damaged".formatted(location.fileOffset()));
      }
      StoredBlock block = convertDecodeException(segment, () -> StoredBlock.decode(frame));
      if (block.getEnd() != blockEnd
          || block.getStart() != blockEnd - (1L << layout.blockLevel())) {
        throw createFailure(
            segment,
            "a block has start=%d end=%d, expected a full block with end=%d"
                .formatted(block.getStart(), block.getEnd(), blockEnd));
      }
      blocks.add(block);
      offset += location.length();
    }
    return blocks;
  }

  /** Hashes one entry at a time, so that only a block that really is this long gets its memory. */
  private void verifyLongBlock(SegmentIndex.BlockLocation location, long blockIndex) {
    int entryCount = 1 << layout.blockLevel();
    int headerBytes =
        EntryBlock.writePlainHeader(new ByteWriter(), blockIndex * entryCount, entryCount)
            .getSize();
    long offset = location.fileOffset() + Frames.HEADER_BYTES + headerBytes;
    MerkleFrontier subtree = new MerkleFrontier();
    while (subtree.getSize() < entryCount) {
      ByteReader prefix = new ByteReader(source.read(offset, Long.BYTES));
      long length = convertDecodeException(segment, prefix::readVarLong);
      if (length < 0 || length > ProvenRange.MAX_ENTRY_BYTES) {
        break;
      }
      subtree.append(source.read(offset + prefix.getOffset(), (int) length));
      offset += prefix.getOffset() + length;
    }
    if (!subtree.getRoot().equals(index.getNode(layout.blockLevel(), blockIndex))
        || location.fileOffset() + location.length() - offset > FRAME_MARGIN_BYTES) {
      throw createFailure(
          segment,
          "the block at offset=%d differs from its Merkle nodes".formatted(location.fileOffset()));
    }
  }

  private StoredBlock verifyEntries(StoredBlock block) {
    PackedEntries entries = convertDecodeException(segment, block::getEntries);
    MerkleFrontier subtree = new MerkleFrontier();
    entries.visitEntries(0, entries.size(), subtree::append);
    ByteWriter expectedNodes = new ByteWriter();
    int maxLevel = Math.min(layout.segmentLevel(), Long.numberOfTrailingZeros(block.getEnd()));
    for (int level = layout.blockLevel(); level <= maxLevel; level++) {
      expectedNodes.write(index.getNode(level, block.getStart() >>> level));
    }
    if (!subtree
            .getRoot()
            .equals(index.getNode(layout.blockLevel(), block.getStart() >>> layout.blockLevel()))
        || block.hasWrongSubtreeRoots()
        || !Arrays.equals(block.getNodes(), expectedNodes.toByteArray())) {
      throw createFailure(
          segment,
          "the block with start=%d differs from its Merkle nodes".formatted(block.getStart()));
    }
    return block;
  }

  private static <T> T convertDecodeException(PositionRange segment, Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (DecodeException exception) {
      throw createFailure(segment, String.valueOf(exception.getMessage()));
    }
  }

  private static VerificationException createFailure(PositionRange segment, String problem) {
    return new VerificationException(
        "the segment with start=%d is invalid: %s".formatted(segment.start(), problem));
  }
}
