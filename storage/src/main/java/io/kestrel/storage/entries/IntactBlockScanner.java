package io.kestrel.storage.entries;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the blocks of segment files that have a valid checksum, also those after a damaged one. It
 * changes no file. Thread-safe.
 */
public final class IntactBlockScanner {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Pattern QUARANTINED_NAME =
      Pattern.compile(
          "(0\\d{18})(?:-(0\\d{18})\\.segment\\.damaged|\\.partial\\.damaged|\\.detached)");

  private final Directory directory;

  /** Names start with the zero-padded position, so they sort by it. */
  private final NavigableMap<String, SegmentFile> filesByName;

  public IntactBlockScanner(Directory directory) {
    this(directory, new TreeMap<>());
    for (SegmentFile file : SegmentScanner.listFiles(directory).values()) {
      filesByName.put(
          isPartial(file) ? SegmentFile.getPartialName(file.start()) : file.getName(), file);
    }
  }

  private IntactBlockScanner(Directory directory, NavigableMap<String, SegmentFile> filesByName) {
    this.directory = directory;
    this.filesByName = filesByName;
  }

  /**
   * Returns a scanner of the files that a replica has renamed and stopped reading. They can
   * overlap, and a diverged execution may have written them.
   */
  public static IntactBlockScanner createForQuarantinedFiles(Directory directory) {
    NavigableMap<String, SegmentFile> filesByName = new TreeMap<>();
    for (String name : directory.listFiles("")) {
      Matcher matcher = QUARANTINED_NAME.matcher(name);
      if (matcher.matches()) {
        long start = Long.parseLong(matcher.group(1));
        long end = matcher.group(2) == null ? start : Long.parseLong(matcher.group(2));
        filesByName.put(name, new SegmentFile(start, end, null));
      }
    }
    return new IntactBlockScanner(directory, filesByName);
  }

  /** Returns the name of the sealed file with the entries of {@code range}. */
  public static String formatFileName(PositionRange range) {
    return new SegmentFile(range.start(), range.end(), null).getName();
  }

  /** Visits those entries of {@code range} that are intact. */
  public void visitEntries(PositionRange range, EntryVisitor visitor) {
    for (String name :
        filesByName
            .subMap(formatSegmentPrefix(range.start()), FileNames.formatName(range.end(), ""))
            .keySet()) {
      readFile(name, content -> visitFileEntries(content, range, visitor));
    }
  }

  /** Does the same for one file. */
  public static void visitFileEntries(DiskFile content, PositionRange range, EntryVisitor visitor) {
    visitBlocks(
        content,
        block -> {
          long end = Math.min(block.getEnd(), range.end());
          for (long position = Math.max(block.getStart(), range.start());
              position < end;
              position++) {
            visitor.visitEntry(position, block.getEntry(position));
          }
        });
  }

  /** Returns the largest ledger size that a file's name or an intact block shows. */
  public long findEnd() {
    if (filesByName.isEmpty()) {
      return 0;
    }
    LongAccumulator end = new LongAccumulator(Math::max, 0);
    filesByName
        .tailMap(formatSegmentPrefix(filesByName.lastEntry().getValue().start()))
        .forEach(
            (name, file) -> {
              end.accumulate(file.end());
              if (isPartial(file)) {
                readFile(
                    name, content -> visitBlocks(content, block -> end.accumulate(block.getEnd())));
              }
            });
    return end.get();
  }

  private static String formatSegmentPrefix(long position) {
    return FileNames.formatName(SegmentLayout.DEFAULT.getSegmentStart(position), "");
  }

  private static boolean isPartial(SegmentFile file) {
    return file.start() == file.end();
  }

  private void readFile(String name, Consumer<DiskFile> reader) {
    try (DiskFile content = directory.openForReading(name)) {
      if (content != null) {
        reader.accept(content);
      }
    }
  }

  private static void visitBlocks(DiskFile content, Consumer<StoredBlock> visitor) {
    Consumer<ByteReader> frameVisitor =
        frame -> {
          if (StoredBlock.isBlock(frame)) {
            visitor.accept(StoredBlock.decode(frame));
          }
        };
    long sizeBytes = content.getSize();
    long offset = RecordFile.visitFile(content, sizeBytes, frameVisitor);
    while (offset < sizeBytes - Frames.HEADER_BYTES) {
      offset = visitFramesAfterDamage(content, offset, frameVisitor);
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
