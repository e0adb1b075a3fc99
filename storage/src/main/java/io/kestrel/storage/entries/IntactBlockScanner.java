package io.kestrel.storage.entries;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import java.util.NavigableMap;
import java.util.function.Consumer;

/**
 * Reads the blocks of segment files that have a valid checksum, also those after a damaged one. It
 * changes no file. Thread-safe.
 */
public final class IntactBlockScanner {
  private static final int CHUNK_BYTES = 1 << 20;

  private final Directory directory;
  private final NavigableMap<Long, SegmentFile> files;

  public IntactBlockScanner(Directory directory) {
    this.directory = directory;
    files = SegmentScanner.listFiles(directory);
  }

  /** Returns the name of the sealed file with the entries of {@code range}. */
  public static String formatFileName(PositionRange range) {
    return new SegmentFile(range.start(), range.end(), null).getName();
  }

  /** Visits those entries of {@code range} that are intact. */
  public void visitEntries(PositionRange range, EntryVisitor visitor) {
    long firstStart = SegmentLayout.DEFAULT.getSegmentStart(range.start());
    for (SegmentFile file : files.subMap(firstStart, range.end()).values()) {
      visitBlocks(
          file,
          block -> {
            long end = Math.min(block.getEnd(), range.end());
            for (long position = Math.max(block.getStart(), range.start());
                position < end;
                position++) {
              visitor.visitEntry(position, block.getEntry(position));
            }
          });
    }
  }

  /** Returns the largest ledger size that a file's name or an intact block shows. */
  public long findEnd() {
    if (files.isEmpty()) {
      return 0;
    }
    SegmentFile last = files.lastEntry().getValue();
    long[] end = {last.end()};
    if (isPartial(last)) {
      visitBlocks(last, block -> end[0] = Math.max(end[0], block.getEnd()));
    }
    return end[0];
  }

  private static boolean isPartial(SegmentFile file) {
    return file.start() == file.end();
  }

  private void visitBlocks(SegmentFile file, Consumer<StoredBlock> visitor) {
    Consumer<ByteReader> frameVisitor =
        frame -> {
          if (StoredBlock.isBlock(frame)) {
            visitor.accept(StoredBlock.decode(frame));
          }
        };
    String name = isPartial(file) ? SegmentFile.getPartialName(file.start()) : file.getName();
    try (DiskFile content = directory.openForReading(name)) {
      if (content == null) {
        return;
      }
      long sizeBytes = content.getSize();
      long offset = RecordFile.visitFile(content, sizeBytes, frameVisitor);
      while (offset < sizeBytes - Frames.HEADER_BYTES) {
        offset = visitFramesAfterDamage(content, offset, frameVisitor);
      }
    }
  }

  /**
   * Tries each offset of one chunk that no intact frame covers, and returns the next offset. A
   * frame's checksum covers its offset, so no entry's content passes for a frame.
   */
  private static long visitFramesAfterDamage(
      DiskFile file, long chunkOffset, Consumer<ByteReader> visitor) {
    long sizeBytes = file.getSize();
    byte[] chunk = file.read(chunkOffset, (int) Math.min(CHUNK_BYTES, sizeBytes - chunkOffset));
    long offset = chunkOffset;
    while (offset + Frames.HEADER_BYTES < chunkOffset + chunk.length) {
      int bodyBytes = Frames.getBodyLength(chunk, (int) (offset - chunkOffset));
      ByteReader frame =
          bodyBytes > 0 && bodyBytes < sizeBytes - offset
              ? Frames.read(file, offset, bodyBytes, offset)
              : null;
      if (frame == null) {
        offset++;
      } else {
        offset += Frames.HEADER_BYTES + frame.getRemaining();
        visitor.accept(frame);
      }
    }
    return Math.max(offset, chunkOffset + 1);
  }
}
