package io.kestrel.storage.entries;

import io.kestrel.core.store.EntryBlock;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Copies a ledger's entries as sealed segments, on all cores. The copy stays in temporary files
 * until {@link #publishFiles}, so one that fails its verification changes nothing.
 */
public final class SegmentCopier implements AutoCloseable {
  private static final SegmentLayout LAYOUT = SegmentLayout.DEFAULT;
  private static final String TEMPORARY_SUFFIX = ".incomplete";

  private final SegmentScanner.RangeScanner source;
  private final Directory target;

  private final List<PositionRange> ranges = new ArrayList<>();
  private long firstPosition;

  public SegmentCopier(SegmentScanner.RangeScanner source, Directory target) {
    this.source = source;
    this.target = target;

    deleteTemporaryFiles();
  }

  /**
   * Copies the entries that the target lacks, from the start of their first segment.
   *
   * @param existing the entries that the target has
   * @param onProgress receives the end of each copied segment
   * @throws VerificationException unless the source continues {@code existing} to {@code expected}
   */
  public void copyEntries(MerkleFrontier existing, TreeHead expected, LongConsumer onProgress) {
    firstPosition = LAYOUT.getSegmentStart(existing.getSize());
    ranges.addAll(SegmentTasks.splitRange(new PositionRange(firstPosition, expected.size())));
    MerkleFrontier frontier = MerkleFrontier.load(existing, firstPosition);
    SegmentTasks.runTasks(
        ranges,
        range -> copySegment(range, existing),
        subtree -> {
          frontier.appendSubtree(subtree);
          onProgress.accept(frontier.getSize());
        });
    if (!frontier.getTreeHead().equals(expected)) {
      throw new VerificationException(
          "the entries have %s, expected the snapshot's %s"
              .formatted(frontier.getTreeHead(), expected));
    }
  }

  /** Durably gives the copies their names. Each entry of the target stays readable throughout. */
  public void publishFiles() {
    Set<String> names = new HashSet<>();
    for (PositionRange range : ranges) {
      String name =
          isWholeSegment(range)
              ? new SegmentFile(range.start(), range.end(), null).getName()
              : SegmentFile.getPartialName(range.start());
      target.rename(FileNames.formatName(range.start(), TEMPORARY_SUFFIX), name);
      names.add(name);
    }
    target.sync();

    // The former partial file, and what an interrupted copy of a longer ledger has left.
    String firstName = FileNames.formatName(firstPosition, "");
    Stream.of(SegmentFile.PARTIAL_SUFFIX, SegmentFile.SEALED_SUFFIX)
        .flatMap(suffix -> target.listFiles(suffix).stream())
        .filter(name -> name.compareTo(firstName) >= 0 && !names.contains(name))
        .forEach(target::delete);
    target.sync();
  }

  @Override
  public void close() {
    deleteTemporaryFiles();
  }

  private void deleteTemporaryFiles() {
    target.listFiles(TEMPORARY_SUFFIX).forEach(target::delete);
  }

  /** Returns the tree of the copied entries. */
  private MerkleFrontier copySegment(PositionRange range, MerkleFrontier existing) {
    String name = FileNames.formatName(range.start(), TEMPORARY_SUFFIX);
    try (DiskFile file = target.openForWriting(name)) {
      SealedSegmentWriter writer =
          new SealedSegmentWriter(
              LAYOUT,
              range.start() >>> LAYOUT.segmentLevel(),
              (frame, offset) -> writeFrame(file, frame, offset));
      List<byte[]> entries = new ArrayList<>();
      source.scanRange(
          range,
          (position, entry) -> {
            entries.add(entry);
            if (position + 1 == existing.getSize()) {
              verifyPrefix(existing, writer.getFrontier(), entries);
            }
            if (position + 1 == Math.min(range.end(), LAYOUT.getBlockEnd(position))) {
              writer.appendBlock(EntryBlock.copyOf(position + 1 - entries.size(), entries));
              entries.clear();
            }
          });
      if (isWholeSegment(range)) {
        var _ = writer.finishSegment();
      }
      file.sync();
      target.evictFromCache(name);
      return writer.getFrontier();
    }
  }

  /** A large sync would delay the log of a replica on the same disk. */
  private static void writeFrame(DiskFile file, ByteWriter frame, long offset) {
    file.write(offset, frame);
    if ((offset + frame.getSize()) / DiskFile.WRITEBACK_BYTES
        != offset / DiskFile.WRITEBACK_BYTES) {
      file.startWriteback();
    }
  }

  private static void verifyPrefix(
      MerkleFrontier existing, MerkleFrontier blocks, List<byte[]> lastEntries) {
    MerkleFrontier actual =
        MerkleFrontier.load(existing, LAYOUT.getSegmentStart(existing.getSize()));
    actual.appendSubtree(blocks);
    lastEntries.forEach(actual::append);
    if (!actual.getRoot().equals(existing.getRoot())) {
      throw new VerificationException(
          "the entries have %s, expected the existing backup's %s"
              .formatted(actual.getTreeHead(), existing.getTreeHead()));
    }
  }

  private static boolean isWholeSegment(PositionRange range) {
    return range.end() == LAYOUT.getSegmentEnd(range.start());
  }
}
