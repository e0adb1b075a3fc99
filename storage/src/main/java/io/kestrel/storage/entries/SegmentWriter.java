package io.kestrel.storage.entries;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.DiskLoad;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import java.util.ArrayList;
import java.util.List;

/** Appends blocks to a partial segment file. The caller holds the lock of the segment. */
final class SegmentWriter implements AutoCloseable {
  /** A backlog is written in longer steps, since each waits for the disk. */
  private static final int MAX_WRITE_BYTES = 3 * DiskFile.WRITEBACK_BYTES;

  private record BlockRange(MemoryBlock block, long end) {}

  private final long start;
  private final SegmentIndex index;
  private final RecordFile file;
  private long end;

  /** Opens or creates the file that begins at {@code start}, and drops any invalid tail. */
  SegmentWriter(Directory directory, SegmentLayout layout, long start) {
    this.start = start;
    this.end = start;
    this.index = new SegmentIndex(layout, start);
    this.file = new RecordFile(directory, SegmentFile.getPartialName(start), this::recoverFrame);
    // A crash before the rename leaves an index and a trailer after the blocks.
    file.truncate(index.getBlocksEndOffset());
  }

  SegmentFile describeFile() {
    return new SegmentFile(start, end, this);
  }

  SegmentIndex getIndex() {
    return index;
  }

  /**
   * Appends the positions of consecutive {@code blocks} from the end of the file, in one write of
   * bounded size that stops at {@code maxEnd}. Returns the new end.
   */
  long appendBlocks(Iterable<MemoryBlock> blocks, long maxEnd, DiskLoad diskLoad) {
    List<Encodable> frames = new ArrayList<>();
    List<BlockRange> ranges = new ArrayList<>();
    long position = end;
    int sizeBytes = 0;
    for (MemoryBlock block : blocks) {
      if (position == maxEnd || sizeBytes >= MAX_WRITE_BYTES) {
        break;
      }
      ranges.add(new BlockRange(block, Math.min(block.getEnd(), maxEnd)));
      frames.add(block.createFrame(position, ranges.getLast().end()));
      position = ranges.getLast().end();
      sizeBytes += Frames.HEADER_BYTES + block.getMaxEncodedBytes();
    }
    int expectedBytes = sizeBytes;
    long[] endOffsets = diskLoad.measureWrite(() -> file.appendAll(frames, expectedBytes));
    for (int rangeIndex = 0; rangeIndex < endOffsets.length; rangeIndex++) {
      BlockRange range = ranges.get(rangeIndex);
      index.addBlock(
          range.end(), endOffsets[rangeIndex], range.block().copyStoredNodes(range.end()));
    }
    end = position;
    return end;
  }

  /** Appends the index and a trailer with its offset, and closes the file durably. */
  void appendIndex() {
    long indexOffset = file.getSize();
    file.append(index);
    file.append(new SegmentTrailer(indexOffset));
    close();
  }

  void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  private void recoverFrame(ByteReader frame) {
    if (StoredBlock.isBlock(frame)) {
      long endOffset = index.getBlocksEndOffset() + Frames.HEADER_BYTES + frame.getRemaining();
      StoredBlock block = StoredBlock.decode(frame);
      end = block.getEnd();
      index.addBlock(end, endOffset, block.getNodes());
    }
  }
}
