package io.kestrel.storage.entries;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.DiskLoad;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import io.kestrel.storage.entries.SegmentIndex.BlockLocation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries on disk. The entry at a position never changes, so execution and backfill both just
 * add what is absent, in any order, and nothing is ever rewritten. A file that fails a checksum, or
 * that a diverged execution wrote, is renamed for inspection, and its positions become missing.
 *
 * <p>Thread-safe. Writers hold a lock per segment; readers take it only after a failed read.
 */
final class SegmentFiles implements AutoCloseable {
  static final String DAMAGED_SUFFIX = ".damaged";
  static final String DETACHED_SUFFIX = ".detached";
  private static final int LOCK_COUNT = 64;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** An index takes about 40 KiB in the default layout. */
  private static final int MAX_CACHED_INDEXES = 256;

  /** About 60 MB in the default layout: the last ten seconds at 40,000 entries/s. */
  private static final int MAX_PAGE_CACHED_FILE_COUNT = 6;

  private final Directory directory;
  private final SegmentLayout layout;
  private final DiskLoad diskLoad;
  private final NavigableMap<Long, SegmentFile> filesByStart = new ConcurrentSkipListMap<>();
  private final SealedIndexCache sealedIndexes;
  private final NavigableSet<Long> detachedStarts = new ConcurrentSkipListSet<>();
  private final Set<String> damagedNames = ConcurrentHashMap.newKeySet();
  private final Queue<SegmentFile> cachedFiles = new ArrayDeque<>();
  private final List<Object> segmentLocks = Stream.generate(Object::new).limit(LOCK_COUNT).toList();

  /**
   * Sealed files hold every position from the retention floor to this, so scans start here. Guarded
   * by this.
   */
  private long sealedPrefixEnd;

  /** Changes are guarded by this. */
  private volatile long retentionFloor;

  private final AtomicInteger quarantineCount = new AtomicInteger();

  /** Reads the partial files; sealed files are only listed, so the time hardly grows with them. */
  SegmentFiles(Directory directory, SegmentLayout layout, DiskLoad diskLoad) {
    this.diskLoad = diskLoad;
    this.directory = directory;
    this.layout = layout;
    sealedIndexes = new SealedIndexCache(layout, MAX_CACHED_INDEXES);
    SegmentFile.listSealedFiles(directory).forEach(file -> filesByStart.put(file.start(), file));
    detachedStarts.addAll(FileNames.listNumbers(directory, DETACHED_SUFFIX));
    damagedNames.addAll(directory.listFiles(DAMAGED_SUFFIX));
    List<Long> partialStarts = FileNames.listNumbers(directory, SegmentFile.PARTIAL_SUFFIX);
    for (long start : partialStarts.reversed()) {
      SegmentWriter writer = new SegmentWriter(directory, layout, start);
      if (writer.describeFile().end() == start) {
        writer.close();
        directory.delete(SegmentFile.getPartialName(start));
      } else {
        publishFile(writer);
      }
    }
  }

  /** Stores the entries of consecutive {@code blocks} that are absent, and compares the others. */
  void writeBlocks(Collection<MemoryBlock> blocks) {
    Deque<MemoryBlock> remaining = new ArrayDeque<>(blocks);
    long position = remaining.isEmpty() ? 0 : remaining.getFirst().getStart();
    while (!remaining.isEmpty()) {
      synchronized (getSegmentLock(position)) {
        List<StoredBlock> stored = readBlocks(position, position + 1, 0);
        position =
            stored.isEmpty()
                ? appendAbsent(remaining, position)
                : compareEntries(remaining.getFirst(), stored.getFirst(), position);
      }
      while (!remaining.isEmpty() && remaining.getFirst().getEnd() <= position) {
        remaining.removeFirst();
      }
    }
  }

  /**
   * Returns the block that holds {@code position}, or none if it is missing. The same read adds the
   * file's next blocks with entries below {@code end}, within {@code maxBytes}.
   */
  List<StoredBlock> readBlocks(long position, long end, long maxBytes) {
    return readBlocks(position, end, maxBytes, byte[]::new);
  }

  /** Does the same in a buffer from {@code allocator}, which may be longer than requested. */
  List<StoredBlock> readBlocks(
      long position, long end, long maxBytes, IntFunction<byte[]> allocator) {
    List<StoredBlock> blocks =
        readFromFile(
            position,
            file -> {
              BlockLocation location =
                  queryIndex(
                      file,
                      index -> index.findBlocks(position, end, Math.min(maxBytes, MAX_READ_BYTES)));
              return location == null ? null : readBlockFrames(file, location, allocator);
            });
    return blocks == null ? List.of() : blocks;
  }

  /** Returns a node between the block level and the segment level, or null if it is missing. */
  @Nullable Hash findNode(int level, long index) {
    long position = SegmentLayout.getLastPosition(level, index);
    return readFromFile(
        position, file -> queryIndex(file, segmentIndex -> segmentIndex.getNode(level, index)));
  }

  /** Returns the positions below {@code size} that no file holds, split at segment boundaries. */
  List<PositionRange> listMissingRanges(long size) {
    List<PositionRange> ranges = new ArrayList<>();
    long position = Math.min(size, advanceSealedPrefix());
    for (SegmentFile file : filesByStart.subMap(position, size).values()) {
      addRanges(ranges, position, file.start());
      position = file.end();
    }
    addRanges(ranges, position, size);
    return ranges;
  }

  synchronized void setRetentionFloor(long position) {
    sealedPrefixEnd = position < retentionFloor ? position : Math.max(sealedPrefixEnd, position);
    retentionFloor = position;
  }

  long getRetentionFloor() {
    return retentionFloor;
  }

  /** Returns {@link Long#MAX_VALUE} if no readable file starts at or after {@code position}. */
  long findNextFileStart(long position) {
    return Objects.requireNonNullElse(filesByStart.ceilingKey(position), Long.MAX_VALUE);
  }

  /** Counts detached files too. */
  long getFirstFilePosition() {
    return Math.min(
        findNextFileStart(0),
        Objects.requireNonNullElse(detachedStarts.ceiling(0L), Long.MAX_VALUE));
  }

  boolean holdsWholeSegment(long start) {
    SegmentFile file = findFile(start);
    while (file != null && file.end() < layout.getSegmentEnd(start)) {
      file = findFile(file.end());
    }
    return file != null;
  }

  boolean hasOnlyDamagedCopy(long position) {
    return !damagedNames.isEmpty()
        && damagedNames.contains(formatDamagedName(position))
        && !holdsWholeSegment(layout.getSegmentStart(position));
  }

  <T> T readDamagedSegment(long position, Function<ArchiveStore.Segment, T> reader) {
    try (DiskFile file = directory.openForReading(formatDamagedName(position))) {
      if (file == null) {
        throw new VerificationException("no damaged file has position=" + position);
      }
      return reader.apply(
          SealedSegmentReader.open(
              file, layout, position >>> layout.segmentLevel(), /* expectedRoot= */ null));
    }
  }

  private String formatDamagedName(long position) {
    return new SegmentFile(layout.getSegmentStart(position), layout.getSegmentEnd(position), null)
            .getName()
        + DAMAGED_SUFFIX;
  }

  /** Keeps the files of the segment at {@code start} on the disk, and stops reading them. */
  void detachSegment(long start) {
    removeFiles(
        start,
        layout.getSegmentEnd(start),
        file -> {
          directory.rename(file.getName(), FileNames.formatName(file.start(), DETACHED_SUFFIX));
          detachedStarts.add(file.start());
        });
  }

  void deleteFilesBelow(long end) {
    removeFiles(0, end, file -> directory.delete(file.getName()));
    for (long start : detachedStarts.headSet(end)) {
      directory.delete(FileNames.formatName(start, DETACHED_SUFFIX));
      detachedStarts.remove(start);
    }
  }

  private void removeFiles(long start, long end, Consumer<SegmentFile> removal) {
    // The name of the file of pinned nodes must be durable before any removal is.
    directory.sync();
    for (long fileStart : filesByStart.subMap(start, end).keySet()) {
      synchronized (getSegmentLock(fileStart)) {
        SegmentFile file = findFile(fileStart);
        if (file != null) {
          removeFile(file);
          closeFile(file);
          removal.accept(file);
          // The old name must be gone durably before another file covers its positions.
          directory.sync();
        }
      }
    }
  }

  /** Drops the cached index and pages of the sealed file with {@code position}, if any. */
  void evictFile(long position) {
    synchronized (getSegmentLock(position)) {
      SegmentFile file = findFile(position);
      if (file != null && file.writer() == null) {
        sealedIndexes.removeIndex(file);
        directory.evictFromCache(file.getName());
      }
    }
  }

  boolean holdsPosition(long position) {
    return findFile(position) != null;
  }

  /** Returns a counter that changes whenever a block that was read earlier may be obsolete. */
  int getQuarantineCount() {
    return quarantineCount.get();
  }

  /** Quarantines every file that holds a position from {@code size} on. No write may be running. */
  void quarantineAbove(long size) {
    filesByStart.values().stream()
        .filter(file -> file.end() > size)
        .toList()
        .forEach(this::quarantineFile);
  }

  /** Quarantines the file that holds {@code position}, if any. */
  void quarantinePosition(long position) {
    synchronized (getSegmentLock(position)) {
      SegmentFile file = findFile(position);
      if (file != null) {
        quarantineFile(file);
      }
    }
  }

  /**
   * Quarantines the sealed files without a trailer, and returns the end of the last visited file.
   */
  long checkTrailers(long start, int maxFileCount) {
    long end = start;
    for (SegmentFile file :
        filesByStart.tailMap(start).values().stream().limit(maxFileCount).toList()) {
      synchronized (getSegmentLock(file.start())) {
        if (file.writer() == null && file.equals(findFile(file.start())) && !hasTrailer(file)) {
          quarantineFile(file);
        }
      }
      end = file.end();
    }
    return end;
  }

  private boolean hasTrailer(SegmentFile file) {
    try (DiskFile diskFile = directory.openForReading(file.getName())) {
      return diskFile != null && SegmentTrailer.readTrailerFrame(diskFile) != null;
    }
  }

  /** Makes all written blocks durable. */
  void sync() {
    for (SegmentFile file : filesByStart.tailMap(advanceSealedPrefix()).values()) {
      if (file.writer() != null) {
        file.writer().sync();
      }
    }
    directory.sync();
  }

  @Override
  public void close() {
    for (SegmentFile file : filesByStart.values()) {
      if (file.writer() != null) {
        file.writer().close();
      }
    }
  }

  /** Appends from {@code position}, at most up to the next stored entry, and returns the end. */
  private long appendAbsent(Iterable<MemoryBlock> blocks, long position) {
    SegmentFile previous = findFile(position - 1);
    SegmentWriter writer = previous == null ? null : previous.writer();
    if (writer == null || position == layout.getSegmentStart(position)) {
      writer = new SegmentWriter(directory, layout, position);
    }
    Long nextStart = filesByStart.higherKey(position);
    long segmentEnd = layout.getSegmentEnd(position);
    long end =
        writer.appendBlocks(
            blocks, nextStart == null ? segmentEnd : Math.min(segmentEnd, nextStart), diskLoad);
    publishFile(writer);
    return end;
  }

  /** Makes a partial file's entries readable, and seals the file if it cannot grow. */
  private void publishFile(SegmentWriter writer) {
    SegmentFile file = writer.describeFile();
    filesByStart.put(file.start(), file);
    if (file.end() == layout.getSegmentEnd(file.start()) || filesByStart.containsKey(file.end())) {
      writer.appendIndex();
      SegmentFile sealed = new SegmentFile(file.start(), file.end(), null);
      directory.rename(file.getName(), sealed.getName());
      sealedIndexes.putIndex(sealed, writer.getIndex());
      filesByStart.put(file.start(), sealed);
      limitPageCache(sealed);
    }
  }

  /**
   * Old entries are rarely read. In the page cache they would displace the ID index, and on a
   * virtual machine each new page costs a fault in the host.
   */
  private void limitPageCache(SegmentFile sealed) {
    synchronized (cachedFiles) {
      cachedFiles.add(sealed);
      if (cachedFiles.size() > MAX_PAGE_CACHED_FILE_COUNT) {
        directory.evictFromCache(cachedFiles.remove().getName());
      }
    }
  }

  /**
   * Returns the position at which to continue. Of two executions that differ, the later one stays,
   * because its Merkle root is the one that is compared with the peers'.
   */
  private long compareEntries(MemoryBlock block, StoredBlock stored, long firstPosition) {
    long end = Math.min(block.getEnd(), stored.getEnd());
    boolean isEqual =
        end < stored.getEnd() || Arrays.equals(block.copyStoredNodes(end), stored.getNodes());
    for (long position = firstPosition; isEqual && position < end; position++) {
      isEqual = Arrays.equals(block.copyEntry(position), stored.getEntry(position));
    }
    if (isEqual) {
      return end;
    }
    quarantineFile(Objects.requireNonNull(findFile(firstPosition)));
    return firstPosition;
  }

  /** Applies {@code reader}, which returns null for damage, to the file with {@code position}. */
  private <T> @Nullable T readFromFile(long position, Function<SegmentFile, @Nullable T> reader) {
    SegmentFile file = findFile(position);
    if (file == null) {
      return null;
    }
    T value = reader.apply(file);
    if (value != null) {
      return value;
    }
    // The file may have been renamed meanwhile. Under the lock, a failure can only be damage.
    synchronized (getSegmentLock(position)) {
      file = findFile(position);
      value = file == null ? null : reader.apply(file);
      if (file != null && value == null) {
        quarantineFile(file);
      }
      return value;
    }
  }

  /** Applies {@code query}, which reads only memory. Returns null if the index is damaged. */
  private <T> @Nullable T queryIndex(SegmentFile file, Function<SegmentIndex, T> query) {
    if (file.writer() != null) {
      return query.apply(file.writer().getIndex());
    }
    T value = sealedIndexes.queryIndex(file, query);
    if (value != null) {
      return value;
    }
    try (DiskFile diskFile = directory.openForReading(file.getName())) {
      ByteReader frame = diskFile == null ? null : SegmentTrailer.readIndexFrame(diskFile);
      if (frame == null) {
        return null;
      }
      SegmentIndex index = SegmentIndex.decode(frame, layout, file.start());
      sealedIndexes.putIndex(file, index);
      return query.apply(index);
    }
  }

  /** Returns the blocks before the first damaged one, or null if there is none. */
  private @Nullable List<StoredBlock> readBlockFrames(
      SegmentFile file, BlockLocation location, IntFunction<byte[]> allocator) {
    try (DiskFile diskFile = directory.openForReading(file.getName())) {
      if (diskFile == null) {
        return null;
      }
      byte[] bytes = allocator.apply(location.length());
      int length = diskFile.readInto(location.fileOffset(), bytes, location.length());
      // No frame starts with zeros, so nothing that an earlier read left is decoded.
      Arrays.fill(
          bytes, length, Math.min(bytes.length, location.length() + Frames.HEADER_BYTES), (byte) 0);
      List<StoredBlock> blocks = new ArrayList<>();
      RecordFile.visitRecords(
          bytes, location.fileOffset(), frame -> blocks.add(StoredBlock.decode(frame)));
      return blocks.isEmpty() ? null : blocks;
    }
  }

  private void closeFile(SegmentFile file) {
    sealedIndexes.removeIndex(file);
    if (file.writer() != null) {
      file.writer().close();
    }
  }

  private void quarantineFile(SegmentFile file) {
    removeFile(file);
    quarantineCount.incrementAndGet();
    closeFile(file);
    if (directory.listFiles(file.getName()).contains(file.getName())) {
      directory.rename(file.getName(), file.getName() + DAMAGED_SUFFIX);
      damagedNames.add(file.getName() + DAMAGED_SUFFIX);
    }
    // The old name must be gone durably before another file covers its positions.
    directory.sync();
  }

  private synchronized long advanceSealedPrefix() {
    SegmentFile next = filesByStart.get(sealedPrefixEnd);
    while (next != null && next.writer() == null) {
      sealedPrefixEnd = next.end();
      next = filesByStart.get(sealedPrefixEnd);
    }
    return sealedPrefixEnd;
  }

  private synchronized void removeFile(SegmentFile file) {
    filesByStart.remove(file.start());
    sealedPrefixEnd = Math.clamp(file.start(), retentionFloor, sealedPrefixEnd);
  }

  private @Nullable SegmentFile findFile(long position) {
    Map.Entry<Long, SegmentFile> floor = filesByStart.floorEntry(position);
    return floor != null && position < floor.getValue().end() ? floor.getValue() : null;
  }

  private void addRanges(List<PositionRange> ranges, long start, long end) {
    for (long position = start; position < end; position = layout.getSegmentEnd(position)) {
      ranges.add(new PositionRange(position, Math.min(end, layout.getSegmentEnd(position))));
    }
  }

  private Object getSegmentLock(long position) {
    return segmentLocks.get((int) ((position >>> layout.segmentLevel()) % LOCK_COUNT));
  }
}
