package io.kestrel.storage.entries;

import io.kestrel.core.store.EntryBlock;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.disk.Frames;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/**
 * Writes a whole segment as one file of full, compressed blocks, for {@link SealedSegmentReader}.
 * Its identity is its Merkle root: another version of zstd may produce other bytes.
 */
public final class SealedSegmentWriter {
  private final SegmentLayout layout;
  private final ObjLongConsumer<ByteWriter> output;
  private final SegmentIndex index;
  private final MerkleFrontier frontier = new MerkleFrontier();
  private long position;
  private long sizeBytes;

  /** {@code output} receives each frame and its offset. */
  public SealedSegmentWriter(
      SegmentLayout layout, long segmentIndex, ObjLongConsumer<ByteWriter> output) {
    this.layout = layout;
    this.output = output;
    position = layout.getSegmentRange(segmentIndex).start();
    index = new SegmentIndex(layout, position);
  }

  /**
   * Writes a segment, and returns its Merkle root.
   *
   * @param entries returns all entries of a block's range, or fewer if some are missing
   * @throws VerificationException if an entry is missing
   */
  public static Hash writeSegment(
      SegmentLayout layout,
      long segmentIndex,
      Function<PositionRange, List<byte[]>> entries,
      OutputStream output) {
    SealedSegmentWriter writer =
        new SealedSegmentWriter(layout, segmentIndex, (frame, _) -> copyFrame(frame, output));
    while (writer.position < layout.getSegmentRange(segmentIndex).end()) {
      writer.writeBlock(
          entries.apply(new PositionRange(writer.position, layout.getBlockEnd(writer.position))));
    }
    return writer.finishSegment();
  }

  /** Writes all entries of the next block. */
  public void writeBlock(List<byte[]> entries) {
    long end = layout.getBlockEnd(position);
    EntryBlock block = EntryBlock.copyOf(position, entries);
    if (block.getEnd() != end) {
      throw new VerificationException(
          "the entries from position=%d have end=%d, expected %d"
              .formatted(position, block.getEnd(), end));
    }
    appendBlock(block);
  }

  /** Returns the tree of the segment's entries so far. */
  MerkleFrontier getFrontier() {
    return frontier;
  }

  /** Only the last block of a partial file may be short. */
  void appendBlock(EntryBlock block) {
    byte[] nodes = StoredBlock.computeNodes(layout, block.readEntries(), frontier);
    writeFrame(new StoredBlock(block.compressEntries(), nodes));
    position = block.getEnd();
    index.addBlock(position, sizeBytes, nodes);
  }

  /** Ends the file after its last block, and returns the segment's Merkle root. */
  public Hash finishSegment() {
    writeFrame(index);
    writeFrame(new SegmentTrailer(index.getBlocksEndOffset()));
    return frontier.getRoot();
  }

  private void writeFrame(Encodable body) {
    ByteWriter frame = Frames.encode(sizeBytes, body);
    output.accept(frame, sizeBytes);
    sizeBytes += frame.getSize();
  }

  private static void copyFrame(ByteWriter frame, OutputStream output) {
    try {
      output.write(frame.getBuffer(), 0, frame.getSize());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
