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

/**
 * Writes a whole segment as one file of full, compressed blocks, for {@link SealedSegmentReader}.
 * Its identity is its Merkle root: another version of zstd may produce other bytes.
 */
public final class SealedSegmentWriter {
  private final OutputStream output;
  private long sizeBytes;

  private SealedSegmentWriter(OutputStream output) {
    this.output = output;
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
    SealedSegmentWriter writer = new SealedSegmentWriter(output);
    PositionRange segment = layout.getSegmentRange(segmentIndex);
    SegmentIndex index = new SegmentIndex(layout, segment.start());
    MerkleFrontier frontier = new MerkleFrontier();
    for (long start = segment.start(); start < segment.end(); start = layout.getBlockEnd(start)) {
      long end = layout.getBlockEnd(start);
      EntryBlock block = EntryBlock.copyOf(start, entries.apply(new PositionRange(start, end)));
      if (block.getEnd() != end) {
        throw new VerificationException(
            "the entries from position=%d have end=%d, expected %d"
                .formatted(start, block.getEnd(), end));
      }
      byte[] nodes = StoredBlock.computeNodes(layout, block.readEntries(), frontier);
      writer.writeFrame(new StoredBlock(block.compressEntries(), nodes));
      index.addBlock(end, writer.sizeBytes, nodes);
    }
    writer.writeFrame(index);
    writer.writeFrame(new SegmentTrailer(index.getBlocksEndOffset()));
    return frontier.getRoot();
  }

  private void writeFrame(Encodable body) {
    ByteWriter frame = Frames.encode(sizeBytes, body);
    try {
      output.write(frame.getBuffer(), 0, frame.getSize());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    sizeBytes += frame.getSize();
  }
}
