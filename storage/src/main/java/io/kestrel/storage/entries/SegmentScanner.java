package io.kestrel.storage.entries;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Reads all stored entries in order without changing any file, for export and audit. */
public final class SegmentScanner {
  /** Receives each entry. */
  public interface EntryVisitor {
    void visitEntry(long position, byte[] entry);

    /**
     * Returns whether a wrong Merkle node or index ends the scan with a {@code
     * VerificationException}.
     */
    default boolean verifiesDerivedData() {
      return false;
    }

    /**
     * Reports bytes at the end of a file that are not intact, although no entry is known to be
     * missing: a damaged index, or a damaged block.
     *
     * @param position the position after the file's last intact entry
     */
    default void visitUnreadableBytes(String fileName, long position, long byteCount) {}

    /** Reports that a partial file ends inside a frame, as it may after a power loss. */
    default void visitTornBytes(String fileName, long position, long byteCount) {
      visitUnreadableBytes(fileName, position, byteCount);
    }
  }

  /** Visits every entry of a range, or throws. Thread-safe. */
  public interface RangeScanner {
    void scanRange(PositionRange range, EntryVisitor visitor);
  }

  /** Exceeds a block of the largest entries. */
  private static final int MAX_TORN_BYTES = 16 << 20;

  private static final long WRITE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EntryVisitor visitor;
  private final DerivedDataVerifier derivedData = new DerivedDataVerifier();
  private final PositionRange range;
  private long nextPosition;

  private SegmentScanner(PositionRange range, EntryVisitor visitor) {
    this.visitor = visitor;
    this.range = range;
    nextPosition = SegmentLayout.DEFAULT.getSegmentStart(range.start());
  }

  /**
   * Visits the entries from position 0 and returns their count.
   *
   * @throws UncheckedIOException at the first position that is missing or damaged
   */
  public static long scanEntries(Directory directory, EntryVisitor visitor) {
    return scanEntries(directory, new PositionRange(0, Long.MAX_VALUE), visitor);
  }

  /**
   * Does the same for the stored prefix of {@code range}, and returns its end. It reads no other
   * segment.
   */
  public static long scanEntries(Directory directory, PositionRange range, EntryVisitor visitor) {
    return scanFiles(directory, listFiles(directory), range, visitor);
  }

  /**
   * Returns the first position of a whole segment below {@code end} that no sealed file's name
   * covers, or {@code end}.
   */
  public static long findMissingFile(Directory directory, long end) {
    long position = 0;
    for (SegmentFile file : SegmentFile.listSealedFiles(directory)) {
      position = file.start() == position ? file.end() : position;
    }
    return position < SegmentLayout.DEFAULT.getSegmentStart(end) ? position : end;
  }

  /** Returns the files by their start. That is also the end of a partial one. */
  static NavigableMap<Long, SegmentFile> listFiles(Directory directory) {
    // Partial files are listed first, so that a file that is being sealed appears at least once.
    NavigableMap<Long, SegmentFile> files = new TreeMap<>();
    for (long start : FileNames.listNumbers(directory, SegmentFile.PARTIAL_SUFFIX)) {
      files.put(start, new SegmentFile(start, start, null));
    }
    SegmentFile.listSealedFiles(directory).forEach(file -> files.put(file.start(), file));
    return files;
  }

  /** Lists the files once, for many scans. */
  public static RangeScanner createRangeScanner(Directory directory) {
    NavigableMap<Long, SegmentFile> files = listFiles(directory);
    return (range, visitor) -> {
      long end = scanFiles(directory, files, range, visitor);
      if (end != range.end()) {
        throw new VerificationException(
            "the entries from position=%d to position=%d are missing or damaged"
                .formatted(end, range.end()));
      }
    };
  }

  private static long scanFiles(
      Directory directory,
      NavigableMap<Long, SegmentFile> files,
      PositionRange range,
      EntryVisitor visitor) {
    SegmentScanner scanner = new SegmentScanner(range, visitor);
    for (SegmentFile file : files.subMap(scanner.nextPosition, range.end()).values()) {
      scanner.expectPosition(file.start());
      if (!scanner.visitFile(directory, file)) {
        // A running replica has sealed the file since the listing.
        SegmentFile.listSealedFiles(directory).stream()
            .filter(renamed -> renamed.start() == file.start())
            .forEach(renamed -> scanner.visitFile(directory, renamed));
      }
    }
    return scanner.nextPosition;
  }

  /**
   * Checks every frame of the whole segments of {@code ledger}, and that their stored Merkle nodes
   * lead to its own. It decompresses no entry.
   *
   * @throws VerificationException if a file is damaged, truncated or of other entries
   */
  public static void verifySegments(Directory directory, MerkleFrontier ledger) {
    SegmentLayout layout = SegmentLayout.DEFAULT;
    MerkleFrontier stored = new MerkleFrontier();
    SegmentTasks.runTasks(
        SegmentTasks.splitRange(new PositionRange(0, layout.getSegmentStart(ledger.getSize()))),
        range -> verifyFrames(directory, range),
        stored::appendSubtree);
    ledger.forEachNode(
        (level, index, node) -> {
          if (level >= layout.segmentLevel() && !node.equals(stored.findNode(level, index))) {
            throw new VerificationException(
                "a file from position=%d to position=%d has other entries than the snapshot"
                    .formatted(index << level, (index + 1) << level));
          }
        });
  }

  /** Returns the tree of the nodes that the segment's blocks store for themselves. */
  private static MerkleFrontier verifyFrames(Directory directory, PositionRange segment) {
    String name = IntactBlockScanner.formatFileName(segment);
    MerkleFrontier subtree = new MerkleFrontier();
    int[] lastFrameBytes = {0};
    Consumer<ByteReader> visitor =
        frame -> {
          lastFrameBytes[0] = frame.getRemaining();
          byte[] nodes =
              StoredBlock.isBlock(frame) ? StoredBlock.decode(frame).getNodes() : new byte[0];
          if (nodes.length >= Hash.SIZE) {
            subtree.appendNode(SegmentLayout.DEFAULT.blockLevel(), Hash.copyFrom(nodes, 0));
          }
        };
    try (DiskFile content = directory.openForReading(name)) {
      if (content == null
          || RecordFile.visitFile(content, content.getSize(), visitor) != content.getSize()
          || lastFrameBytes[0] != SegmentTrailer.BODY_BYTES
          || subtree.getSize() != segment.end() - segment.start()) {
        throw new VerificationException(
            name + " fails its checksums, or lacks a block or its trailer");
      }
      return subtree;
    }
  }

  /** Returns the end of the last sealed file, from the names alone, as a total for progress. */
  public static long estimateEntryCount(Directory directory) {
    List<SegmentFile> files = SegmentFile.listSealedFiles(directory);
    return files.isEmpty() ? 0 : files.getLast().end();
  }

  /** Returns false if the file no longer exists. */
  private boolean visitFile(Directory directory, SegmentFile file) {
    boolean isSealed = file.end() > file.start();
    String name = isSealed ? file.getName() : SegmentFile.getPartialName(file.start());
    long sizeBytes;
    long intactBytes;
    boolean isTorn;
    try (DiskFile content = directory.openForReading(name)) {
      if (content == null) {
        return false;
      }
      sizeBytes = content.getSize();
      derivedData.startFile(file.start());
      intactBytes = RecordFile.visitFile(content, sizeBytes, this::visitFrame);
      if (nextPosition == range.end()) {
        return true;
      }
      isTorn = !isSealed && endsInsideFrame(content, intactBytes, sizeBytes);
      if (isSealed) {
        expectPosition(file.end());
      }
      if (isSealed && intactBytes == sizeBytes && visitor.verifiesDerivedData()) {
        derivedData.verifyIndex(content, name);
      }
    }
    if (isTorn && !wasBeingWritten(directory, name, intactBytes)) {
      visitor.visitTornBytes(name, nextPosition, sizeBytes - intactBytes);
    } else if (intactBytes < sizeBytes
        && (isSealed || !wasBeingWritten(directory, name, intactBytes))) {
      visitor.visitUnreadableBytes(name, nextPosition, sizeBytes - intactBytes);
    }
    return true;
  }

  /**
   * A running replica completes the block, or seals the file, soon after a read that saw a part.
   */
  private static boolean wasBeingWritten(Directory directory, String name, long offset) {
    LockSupport.parkNanos(WRITE_WAIT_NANOS);
    try (DiskFile file = directory.openForReading(name)) {
      return file == null
          ? directory.listFiles(name + SegmentFiles.DAMAGED_SUFFIX).isEmpty()
          : Frames.read(file, offset, Integer.MAX_VALUE, offset) != null;
    }
  }

  /** A damaged length can also exceed the file, but then the frame's block is whole. */
  private static boolean endsInsideFrame(DiskFile file, long frameOffset, long sizeBytes) {
    if (frameOffset == sizeBytes || sizeBytes - frameOffset > MAX_TORN_BYTES) {
      return false;
    }
    byte[] tail = file.read(frameOffset, (int) (sizeBytes - frameOffset));
    int bodyBytes = tail.length - Frames.HEADER_BYTES;
    if (bodyBytes <= 0 || Frames.getBodyLength(tail, 0) <= bodyBytes) {
      return bodyBytes <= 0;
    }
    try {
      StoredBlock block = StoredBlock.decode(new ByteReader(tail, Frames.HEADER_BYTES, bodyBytes));
      SegmentLayout layout = SegmentLayout.DEFAULT;
      long nodeCount =
          layout.countNodes(layout.blockLevel(), block.getEnd())
              - layout.countNodes(layout.blockLevel(), block.getStart());
      return block.getNodes().length < nodeCount * Hash.SIZE;
    } catch (DecodeException _) {
      return true;
    }
  }

  private void visitFrame(ByteReader frame) {
    if (StoredBlock.isBlock(frame) && nextPosition < range.end()) {
      int frameBytes = Frames.HEADER_BYTES + frame.getRemaining();
      StoredBlock block = StoredBlock.decode(frame);
      expectPosition(block.getStart());
      for (; nextPosition < Math.min(block.getEnd(), range.end()); nextPosition++) {
        if (nextPosition >= range.start()) {
          visitor.visitEntry(nextPosition, block.getEntry(nextPosition));
        }
      }
      // After the entries, whose own findings are more precise.
      if (visitor.verifiesDerivedData()) {
        derivedData.verifyBlock(block, frameBytes);
      }
    }
  }

  private void expectPosition(long position) {
    if (position != nextPosition) {
      String message =
          "the entries from position=%d to position=%d are missing or damaged; let the replica finish its backfill, or read another replica"
              .formatted(nextPosition, position);
      throw new UncheckedIOException(message, new IOException(message));
    }
  }
}
