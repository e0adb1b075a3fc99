package io.kestrel.storage.entries;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.EntryBlock;
import io.kestrel.core.store.EntryBlocks;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.disk.WriteQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The entry store: {@link RecentEntries} in front of {@link SegmentFiles}. A Merkle node that
 * neither holds comes from {@link PinnedNodes} or is computed from its children.
 */
public final class SegmentStore implements EntryStore, AutoCloseable {
  /** Above this volume of unwritten entries, an append waits for the disk. */
  private static final int MAX_UNWRITTEN_BYTES = RecentEntries.MAX_UNWRITTEN_BYTES;

  /** Execution pauses at this volume, which leaves room for a cut of 130,000 plain transfers. */
  private static final int BACKLOG_BYTES = 40 << 20;

  private final SegmentLayout layout;
  private final RecentEntries recentEntries;
  private final EntryHasher hasher;
  private final SegmentFiles files;
  private final PinnedNodes pinnedNodes;
  private final WriteQueue writeQueue;
  private final Executor executionStage;
  private final AtomicBoolean isWriteQueued = new AtomicBoolean();

  /** Counts the steps that may have refuted entries of which no file was left. */
  private final AtomicInteger discardCount = new AtomicInteger();

  private int quarantineCountAtReset;
  private volatile EntryTask.@Nullable Loader pageLoader;
  private volatile long droppedSize;

  /** Blocks are written in runs of this volume, which is too small to delay the log's syncs. */
  private final int writeThresholdBytes;

  /** An entry, the lowest nodes of its proof, and its neighbors all come from one block. */
  @SuppressWarnings("ThreadLocalUsage") // There is one store per replica.
  private final ThreadLocal<EntryCursor> proofCursors = ThreadLocal.withInitial(EntryCursor::new);

  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<BulkBuffers> bulkBuffers = ThreadLocal.withInitial(BulkBuffers::new);

  /** Opens the store, which keeps {@code recentBytes} of written entries and nodes in memory. */
  public SegmentStore(
      Directory directory, SegmentLayout layout, int recentBytes, StorageThreads threads) {
    this.layout = layout;
    recentEntries = new RecentEntries(layout, recentBytes);
    hasher = new EntryHasher(recentEntries, layout, threads);
    files = new SegmentFiles(directory, layout, threads.diskLoad());
    pinnedNodes = new PinnedNodes(directory);
    writeQueue = threads.createQueue("entries");
    executionStage = threads.executionStage();
    writeThresholdBytes = recentBytes / 16;
  }

  /** Returns whether the store never writes to the file {@code name} again. */
  public static boolean isImmutableFile(String name) {
    return name.endsWith(SegmentFile.SEALED_SUFFIX)
        || name.endsWith(SegmentFiles.DAMAGED_SUFFIX)
        || name.endsWith(SegmentFiles.DETACHED_SUFFIX);
  }

  /** Stored entries above the new size stay on disk, hidden until they are appended again. */
  @Override
  public void reset(MerkleFrontier frontier) {
    recentEntries.closeBlock();
    writeQueue.submit(this::writeBlocks);
    writeQueue.drain();
    // The backfill compares these nodes, and would otherwise read every segment's index for them.
    pinnedNodes.addAbsentNodes(copyFrontier(), layout.segmentLevel() + 1);
    pinnedNodes.removeAbove(frontier.getSize());
    frontier.forEachNode(pinnedNodes::addNode);
    boolean mayDiscard =
        frontier.getSize() < getSize() || files.getQuarantineCount() != quarantineCountAtReset;
    quarantineCountAtReset = files.getQuarantineCount();
    recentEntries.reset(frontier);
    if (mayDiscard) {
      discardCount.incrementAndGet();
    }
  }

  @Override
  public void append(byte[] buffer, int offset, int length) {
    appendAll(buffer, new int[] {offset, offset + length}, 1);
  }

  @Override
  public void appendAll(byte[] buffer, int[] offsets, int count) {
    boolean isBlockCompleted = recentEntries.appendAll(buffer, offsets, count);
    hasher.onAppended(count);
    if (!isBlockCompleted) {
      return;
    }
    long unwrittenBytes = recentEntries.getUnwrittenBytes();
    if (unwrittenBytes >= writeThresholdBytes && isWriteQueued.compareAndSet(false, true)) {
      writeQueue.submit(this::writeBlocks);
    }
    if (unwrittenBytes > MAX_UNWRITTEN_BYTES) {
      writeQueue.drain();
    }
  }

  @Override
  public long getSize() {
    return recentEntries.getSize();
  }

  @Override
  public long checkFileEnds(long start, int maxFileCount) {
    return files.checkTrailers(start, maxFileCount);
  }

  @Override
  public long getFirstRecentPosition() {
    return recentEntries.getFirstPosition();
  }

  @Override
  public MerkleFrontier copyFrontier() {
    return hasher.awaitFrontier(getSize()).copy();
  }

  @Override
  public void computeTreeHead(Consumer<TreeHead> callback) {
    hasher.computeTreeHead(callback);
  }

  @Override
  public long getPendingWritePosition() {
    return recentEntries.getUnwrittenBytes() >= writeThresholdBytes
        ? recentEntries.getWrittenSize()
        : NO_PENDING_WRITE;
  }

  @Override
  public boolean hasWriteBacklog() {
    return recentEntries.getUnwrittenBytes() >= BACKLOG_BYTES;
  }

  @Override
  public void flush(Runnable onDurable) {
    submitFlush();
    writeQueue.submit(() -> executionStage.execute(onDurable));
  }

  @Override
  public List<byte[]> readEntries(PositionRange range, int maxBytes) {
    EntryCursor cursor = getProofCursor();
    List<byte[]> entries = new ArrayList<>();
    long end = Math.min(range.end(), getSize());
    long totalBytes = 0;
    for (long position = range.start(); position < end && totalBytes < maxBytes; position++) {
      byte[] entry = findEntry(cursor, position, end, maxBytes - totalBytes);
      if (entry == null) {
        EntryTask.Loader loader = entries.isEmpty() ? findPageLoader(position) : null;
        return loader == null ? entries : EntryTask.readEntries(loader, range, maxBytes);
      }
      entries.add(entry);
      totalBytes += entry.length;
    }
    return entries;
  }

  @Override
  public PackedEntries readPackedEntries(PositionRange range, int maxBytes) {
    BulkBuffers buffers = bulkBuffers.get();
    PackedEntries.Builder entries = new PackedEntries.Builder(buffers.packedEntries);
    // Above the written size, a file may hold entries of an earlier execution.
    long end = Math.min(range.end(), recentEntries.getFirstPosition());
    long position = range.start();
    while (position < end && buffers.packedEntries.getSize() < maxBytes) {
      List<StoredBlock> blocks =
          files.readBlocks(
              position, end, maxBytes - buffers.packedEntries.getSize(), buffers::getReadBuffer);
      if (blocks.isEmpty()) {
        break;
      }
      for (StoredBlock block : blocks) {
        EntryBlock content = block.getContent();
        if (position == block.getStart()
            && block.getEnd() <= end
            && content.getPlainBytes() <= maxBytes - buffers.packedEntries.getSize()) {
          entries.appendEntries(content.readEntries(buffers::getDecompressionBuffer));
          position = block.getEnd();
        }
        long blockEnd = Math.min(end, block.getEnd());
        while (position < blockEnd && buffers.packedEntries.getSize() < maxBytes) {
          block.visitEntry(position++, entries);
        }
      }
    }
    for (long previous = -1; position != previous; ) {
      previous = position;
      position =
          recentEntries.visitBlock(
              new PositionRange(position, range.end()),
              maxBytes - buffers.packedEntries.getSize(),
              entries);
    }
    for (byte[] entry :
        readEntries(
            new PositionRange(position, range.end()), maxBytes - buffers.packedEntries.getSize())) {
      entries.append(entry, 0, entry.length);
    }
    return entries.build();
  }

  /** Blocks keep their encoding, except that the plain ones of earlier releases are compressed. */
  @Override
  public EntryBlocks readCompressedEntries(PositionRange range, int maxBytes) {
    List<EntryBlock> blocks = new ArrayList<>();
    Deque<StoredBlock> stored = new ArrayDeque<>();
    long writtenEnd = Math.min(range.end(), recentEntries.getWrittenSize());
    long position = range.start();
    for (int remainingBytes = maxBytes; position < range.end() && remainingBytes > 0; ) {
      long end = Math.min(range.end(), layout.getBlockEnd(position));
      if (stored.isEmpty() && end <= writtenEnd) {
        stored.addAll(files.readBlocks(position, writtenEnd, remainingBytes));
      }
      EntryBlock block = stored.isEmpty() ? null : stored.getFirst().getContent();
      if (block == null
          || block.getStart() != position
          || block.getEnd() != end
          || end > writtenEnd
          || block.getPlainBytes() > remainingBytes) {
        block =
            EntryBlock.copyOf(
                position, readEntries(new PositionRange(position, end), remainingBytes));
      }
      // Only the first block may be cut short, so that the next request starts at a boundary.
      if (block.getEntryCount() == 0 || (block.getEnd() < end && !blocks.isEmpty())) {
        break;
      }
      blocks.add(block.compressEntries());
      remainingBytes -= block.getPlainBytes();
      position = block.getEnd();
      while (!stored.isEmpty() && stored.getFirst().getEnd() <= position) {
        stored.removeFirst();
      }
    }
    return new EntryBlocks(blocks);
  }

  @Override
  public long scrubEntries(long start, int maxBytes) {
    int level = layout.blockLevel();
    long position = start >>> level << level;
    for (long totalBytes = 0; totalBytes < maxBytes; position = layout.getBlockEnd(position)) {
      int revision = getRevision();
      long end = layout.getBlockEnd(position);
      verifyCachedBlocks(position, end);
      boolean isWritten = end <= recentEntries.getWrittenSize();
      MerkleFrontier block = new MerkleFrontier();
      for (byte[] entry : readEntries(new PositionRange(position, end), Integer.MAX_VALUE)) {
        block.append(entry);
        totalBytes += entry.length;
      }
      if (!isWritten || position + block.getSize() < end) {
        return isWritten ? position : getSize();
      }
      Hash stored = files.findNode(level, position >>> level);
      // The node is missing if its file is quarantined, and the entries came from memory.
      if (stored != null && !block.getRoot().equals(stored) && revision == getRevision()) {
        LongStream.range(position, end).forEach(files::quarantinePosition);
      }
    }
    return position;
  }

  @Override
  public Hash getNode(int level, long index) {
    if (level < 0 || level >= Long.SIZE || index < 0 || index >= getSize() >>> level) {
      throw new MissingNodeException(level, index);
    }
    hasher.awaitFrontier((index + 1) << level);
    try {
      return resolveNode(level, index, getProofCursor());
    } catch (MissingNodeException exception) {
      EntryTask.Loader loader = findPageLoader(index << level);
      if (loader == null || level >= layout.segmentLevel()) {
        throw exception;
      }
      return EntryTask.getNode(loader, level, index);
    }
  }

  private EntryTask.@Nullable Loader findPageLoader(long position) {
    return position < getDroppedSize() ? pageLoader : null;
  }

  @Override
  public void setRetentionFloor(long position) {
    InvariantViolation.check(
        position == layout.getSegmentStart(position), "the retention floor is inside a segment");
    files.setRetentionFloor(position);
  }

  @Override
  public void setDroppedSize(long size) {
    droppedSize = size;
  }

  @Override
  public long getDroppedSize() {
    return Math.max(droppedSize, getRetentionFloor());
  }

  @Override
  public void setPageLoader(EntryTask.Loader loader) {
    pageLoader = loader;
  }

  @Override
  public long getRetentionFloor() {
    return files.getRetentionFloor();
  }

  @Override
  public long pinRootsBelowRetentionFloor(long start, int maxSegmentCount) {
    long end = getDeletableSize();
    long position = start;
    for (int count = 0; count < maxSegmentCount; count++) {
      position = layout.getSegmentStart(files.findNextFileStart(position));
      if (position >= end) {
        return end;
      }
      long segmentIndex = position >>> layout.segmentLevel();
      Hash root = findStoredNode(layout.segmentLevel(), segmentIndex);
      if (root != null) {
        pinnedNodes.addNode(layout.segmentLevel(), segmentIndex, root);
      } else {
        // No backfill will compare this part of a segment with the peers', so nothing may rely on
        // it.
        pinnedNodes.removeDescendants(layout.segmentLevel(), segmentIndex, 0);
      }
      if (!files.holdsWholeSegment(position)) {
        pinnedNodes.sync();
        files.detachSegment(position);
      }
      if (root == null) {
        discardCount.incrementAndGet();
      }
      position = layout.getSegmentEnd(position);
    }
    return position;
  }

  @Override
  public long getFirstFilePosition() {
    return files.getFirstFilePosition();
  }

  @Override
  public void deleteFilesBelow(long end) {
    pinnedNodes.sync();
    files.deleteFilesBelow(Math.min(end, getDeletableSize()));
  }

  private long getDeletableSize() {
    return Math.min(getRetentionFloor(), layout.getSegmentStart(recentEntries.getWrittenSize()));
  }

  @Override
  public List<PositionRange> getMissingRanges() {
    return files.listMissingRanges(recentEntries.getWrittenSize());
  }

  /**
   * If damage has removed the entries just below {@code start} meanwhile, the entries are only
   * verified, and the range is reported as missing again.
   */
  @Override
  public void fillMissingRange(
      long start, List<byte[]> entries, Consumer<MerkleNodeSource> verifier) {
    long end = start + entries.size();
    InvariantViolation.check(
        end <= layout.getSegmentEnd(start), "backfilled entries cross a segment boundary");
    MerkleFrontier frontier = loadSegmentFrontier(start);
    if (frontier == null) {
      verifier.accept(
          (level, index) -> {
            MerkleFrontier subtree = new MerkleFrontier();
            entries
                .subList((int) ((index << level) - start), (int) (((index + 1) << level) - start))
                .forEach(subtree::append);
            return subtree.getRoot();
          });
      return;
    }
    NavigableMap<Long, MemoryBlock> blocksByStart =
        bulkBuffers.get().unpackBlocks(layout, start, EntryBlocks.copyOf(entries));
    blocksByStart
        .values()
        .forEach(block -> block.createHashingTask(frontier, block.getEnd()).run());
    verifier.accept(
        (level, index) ->
            requireNonNull(blocksByStart.floorEntry(SegmentLayout.getLastPosition(level, index)))
                .getValue()
                .getNode(level, index));
    files.writeBlocks(blocksByStart.values());
  }

  @Override
  public boolean hasOnlyDamagedCopy(long position) {
    return files.hasOnlyDamagedCopy(position);
  }

  @Override
  public <T> T readDamagedSegment(long position, Function<ArchiveStore.Segment, T> reader) {
    return files.readDamagedSegment(position, reader);
  }

  @Override
  public int getRevision() {
    return files.getQuarantineCount() + discardCount.get();
  }

  @Override
  public int getSegmentEntryCount() {
    return 1 << layout.segmentLevel();
  }

  /** A node that ends in a file is not pinned, since it would hide that the file has diverged. */
  @Override
  public void addProvedNode(int level, long index, Hash node) {
    long lastPosition = SegmentLayout.getLastPosition(level, index);
    if (level >= layout.segmentLevel()
        && lastPosition < recentEntries.getWrittenSize()
        && !files.holdsPosition(lastPosition)
        && pinnedNodes.findNode(level, index) == null) {
      pinnedNodes.addNode(level, index, node);
    }
  }

  @Override
  public long quarantineUnverified(MerkleFrontier frontier, long trustedSize) {
    // Beyond the trusted prefix, a pinned node says nothing about the entries below it.
    pinnedNodes.removeAbove(trustedSize);
    long provedSize = 0;
    while (provedSize < frontier.getSize()) {
      long entryCount = Long.highestOneBit(frontier.getSize() - provedSize);
      int level = Long.numberOfTrailingZeros(entryCount);
      if (!frontier
          .getNode(level, provedSize >>> level)
          .equals(findNode(level, provedSize >>> level))) {
        break;
      }
      provedSize += entryCount;
    }
    long verifiedSize = Math.max(provedSize, trustedSize);
    if (verifiedSize < frontier.getSize()) {
      files.quarantineAbove(verifiedSize);
    }
    pinnedNodes.removeAbove(verifiedSize);
    return verifiedSize;
  }

  @Override
  public boolean quarantineConflicts(
      Consumer<MerkleFrontier.NodeVisitor> nodes, Runnable verifier) {
    List<Runnable> replacements = new ArrayList<>();
    nodes.accept(
        (level, index, expected) -> {
          Hash actual = findNode(level, index);
          if (actual != null && !actual.equals(expected)) {
            replacements.add(() -> replaceNode(level, index, expected));
          }
        });
    if (replacements.isEmpty()) {
      return false;
    }
    verifier.run();
    replacements.forEach(Runnable::run);
    return true;
  }

  /** Makes all entries durable and closes the files. */
  @Override
  public void close() {
    try (files;
        pinnedNodes) {
      submitFlush();
      writeQueue.drain();
    }
  }

  /** Reads from the disk what other reads of a block take from memory, so that damage shows. */
  private void verifyCachedBlocks(long start, long end) {
    if (start == layout.getSegmentStart(start)) {
      files.evictFile(start);
    }
    long writtenEnd = Math.min(end, recentEntries.getWrittenSize());
    for (long position = Math.max(start, recentEntries.getFirstPosition());
        position < writtenEnd; ) {
      List<StoredBlock> blocks = files.readBlocks(position, position + 1, 0);
      position = blocks.isEmpty() ? writtenEnd : blocks.getLast().getEnd();
    }
  }

  private EntryCursor getProofCursor() {
    EntryCursor cursor = proofCursors.get();
    int quarantineCount = files.getQuarantineCount();
    if (cursor.quarantineCount != quarantineCount) {
      cursor = new EntryCursor();
      cursor.quarantineCount = quarantineCount;
      proofCursors.set(cursor);
    }
    return cursor;
  }

  private @Nullable Hash findNode(int level, long index) {
    try {
      return resolveNode(level, index, new EntryCursor());
    } catch (MissingNodeException _) {
      return null;
    }
  }

  /** The new node comes last, because it hides the conflict from a comparison after a crash. */
  private void replaceNode(int level, long index, Hash node) {
    long lastPosition = SegmentLayout.getLastPosition(level, index);
    files.quarantinePosition(lastPosition);
    pinnedNodes.removeDescendants(level, index, layout.getSegmentStart(lastPosition));
    pinnedNodes.addNode(level, index, node);
    pinnedNodes.sync();
    if (lastPosition < getRetentionFloor()) {
      discardCount.incrementAndGet();
    }
  }

  private void submitFlush() {
    recentEntries.closeBlock();
    writeQueue.submit(this::writeBlocks);
    writeQueue.submit(
        () -> {
          pinnedNodes.sync();
          files.sync();
        });
  }

  private void writeBlocks() {
    isWriteQueued.set(false);
    List<MemoryBlock> blocks = recentEntries.listUnwrittenBlocks();
    if (!blocks.isEmpty()) {
      hasher.awaitFrontier(blocks.getLast().getEnd());
    }
    files.writeBlocks(blocks);
    blocks.forEach(recentEntries::markWritten);
  }

  /** Returns the frontier of the segment's entries below {@code position}, or null if missing. */
  private @Nullable MerkleFrontier loadSegmentFrontier(long position) {
    long segmentStart = layout.getSegmentStart(position);
    EntryCursor cursor = new EntryCursor();
    try {
      return MerkleFrontier.load(
          (level, index) -> resolveNode(level, (segmentStart >>> level) + index, cursor),
          position - segmentStart);
    } catch (MissingNodeException _) {
      return null;
    }
  }

  private Hash resolveNode(int level, long index, EntryCursor cursor) {
    Hash node =
        level < layout.blockLevel()
            ? cursor.nodes.findNode(cursor.blocks.peekFirst(), level, index)
            : null;
    if (node == null) {
      node = findStoredNode(level, index);
    }
    if (node != null) {
      return node;
    }
    if (level == 0) {
      byte[] entry = findEntry(cursor, index, index + 1, 0);
      if (entry == null) {
        throw new MissingNodeException(level, index);
      }
      return MerkleHashes.hashLeaf(entry);
    }
    node =
        MerkleHashes.hashChildren(
            resolveNode(level - 1, 2 * index, cursor),
            resolveNode(level - 1, 2 * index + 1, cursor));
    if (level > layout.segmentLevel()) {
      pinnedNodes.addNode(level, index, node);
    }
    return node;
  }

  private @Nullable Hash findStoredNode(int level, long index) {
    Hash node = recentEntries.findNode(level, index);
    if (node == null) {
      node = pinnedNodes.findNode(level, index);
    }
    if (node == null && level >= layout.blockLevel() && level <= layout.segmentLevel()) {
      node = files.findNode(level, index);
    }
    return node;
  }

  /** A disk read also takes the entries below {@code end}, up to about {@code maxBytes}. */
  private byte @Nullable [] findEntry(EntryCursor cursor, long position, long end, long maxBytes) {
    if (!cursor.moveTo(position)) {
      byte[] entry = recentEntries.findEntry(position);
      if (entry != null) {
        return entry;
      }
      cursor.blocks.clear();
      cursor.blocks.addAll(files.readBlocks(position, end, maxBytes));
    }
    return cursor.blocks.isEmpty() ? null : cursor.blocks.getFirst().getEntry(position);
  }

  /**
   * The blocks that one reader read last. It is static, or a thread's copy would retain the store.
   */
  private static final class EntryCursor {
    final Deque<StoredBlock> blocks = new ArrayDeque<>();
    final BlockNodeCache nodes = new BlockNodeCache();
    int quarantineCount;

    /** Drops the blocks below {@code position}, and returns whether the first one holds it. */
    boolean moveTo(long position) {
      while (!blocks.isEmpty() && position >= blocks.getFirst().getEnd()) {
        blocks.removeFirst();
      }
      return !blocks.isEmpty() && position >= blocks.getFirst().getStart();
    }
  }
}
