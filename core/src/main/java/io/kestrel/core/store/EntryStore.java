package io.kestrel.core.store;

import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The ledger's entries and their Merkle tree, in segments that align with subtrees. Reads are
 * thread-safe, and recent entries and nodes come from memory. A replica that started from a
 * snapshot has missing ranges, and can prove every entry above them. Methods wait for the disk only
 * when it is far behind.
 */
public interface EntryStore extends EntrySink, MerkleNodeSource {
  long NO_PENDING_WRITE = -1;

  /**
   * Continues the ledger at the size of {@code frontier}. Stored entries above it are hidden until
   * they are appended again; a file that then differs counts as damaged. Entries below it that are
   * not stored become a missing range. Called on the execution stage before the first append, and
   * again when a snapshot is installed.
   */
  void reset(MerkleFrontier frontier);

  long getSize();

  /** Returns the position from which all entries are in memory. Thread-safe. */
  long getFirstRecentPosition();

  /** Hashes all entries, and returns a copy of their frontier. Called on the execution stage. */
  MerkleFrontier copyFrontier();

  /**
   * Calls {@code callback} with the tree head at the current size: at once, or later if another
   * thread hashes the entries. Callbacks run on the execution stage, in the order of these calls.
   */
  default void computeTreeHead(Consumer<TreeHead> callback) {
    callback.accept(copyFrontier().getTreeHead());
  }

  /** Calls {@code onDurable} on the execution stage once all earlier entries are on disk. */
  void flush(Runnable onDurable);

  /**
   * Returns the first position of the write that is due or running, or {@link #NO_PENDING_WRITE}.
   */
  default long getPendingWritePosition() {
    return NO_PENDING_WRITE;
  }

  /** Returns whether so many entries are unwritten that further appends may wait for the disk. */
  default boolean hasWriteBacklog() {
    return false;
  }

  /**
   * Returns consecutive entries from {@code range.start}, stopping after {@code maxBytes} or at a
   * missing one. Damage that a read detects becomes a missing range.
   */
  List<byte[]> readEntries(PositionRange range, int maxBytes);

  /**
   * Does what {@link #readEntries} does, for bulk reads. The result is valid only until the calling
   * thread's next such read.
   */
  default PackedEntries readPackedEntries(PositionRange range, int maxBytes) {
    return PackedEntries.copyOf(readEntries(range, maxBytes));
  }

  /** Does what {@link #readEntries} does, in compressed blocks for a peer. */
  default EntryBlocks readCompressedEntries(PositionRange range, int maxBytes) {
    return EntryBlocks.copyOf(readEntries(range, maxBytes));
  }

  /**
   * Returns a number that changes whenever entries that were readable may have been replaced. What
   * was derived from them under another revision is obsolete. Thread-safe.
   */
  int getRevision();

  /**
   * Reads about {@code maxBytes} from {@code start}, and returns the position at which to continue.
   * Entries that lack their stored Merkle node become a missing range, like other damage. Blocks.
   */
  default long scrubEntries(long start, int maxBytes) {
    return start + readEntries(new PositionRange(start, getSize()), maxBytes).size();
  }

  /**
   * Reads the ends of at most {@code maxFileCount} files from {@code start} on. A truncated file
   * becomes a missing range. Returns the position at which to continue, or {@code start} if no file
   * remains. Blocks.
   */
  default long checkFileEnds(long start, int maxFileCount) {
    return start;
  }

  /**
   * Declares that the entries below {@code position}, a segment boundary, need not be stored. It is
   * 0 after each start. Thread-safe.
   */
  void setRetentionFloor(long position);

  long getRetentionFloor();

  /**
   * Declares that the region may have dropped the entries below {@code size}. That exceeds the
   * retention floor while it fetches them back. Thread-safe.
   */
  default void setDroppedSize(long size) {}

  /**
   * Returns the size below which only an archive may have an entry: at least the retention floor.
   */
  default long getDroppedSize() {
    return getRetentionFloor();
  }

  /** Lets an {@link EntryTask} read below {@link #getDroppedSize}. Called before any read. */
  default void setPageLoader(EntryTask.Loader loader) {}

  /**
   * Keeps the roots of the stored segments below the retention floor, from {@code start} on. No
   * root verifies a part of a segment, so its files are renamed and no longer read. Blocks;
   * thread-safe.
   *
   * @return the position at which to continue; the floor once no segment is left
   */
  long pinRootsBelowRetentionFloor(long start, int maxSegmentCount);

  /** Returns the first position in any file, or {@link Long#MAX_VALUE}. Thread-safe. */
  long getFirstFilePosition();

  /**
   * Deletes the files below both the retention floor and {@code end}, a segment boundary. Their
   * roots must be pinned. Blocks; thread-safe.
   */
  void deleteFilesBelow(long end);

  /**
   * Returns the missing ranges from the retention floor on, in ascending order, split at segment
   * boundaries. Thread-safe.
   */
  List<PositionRange> getMissingRanges();

  /**
   * Stores entries at the start of a missing range. Blocks; workers may fill different ranges at
   * once. The entries survive a restart of the process.
   *
   * @param verifier first receives the roots of the perfect subtrees within {@code entries}, so
   *     that they are hashed only once. If it throws, nothing is stored.
   */
  void fillMissingRange(long start, List<byte[]> entries, Consumer<MerkleNodeSource> verifier);

  /** Returns the number of entries in a whole segment. */
  int getSegmentEntryCount();

  /**
   * Offers a verified node. If it stands for missing segments, the store keeps it, and can then
   * prove the segments beside it. Blocks; thread-safe.
   */
  void addProvedNode(int level, long index, Hash node);

  /**
   * Treats as damaged the files above the longest prefix that {@code frontier} proves, and returns
   * the size of that prefix. Blocks; called before the first {@link #reset}.
   *
   * @param trustedSize a prefix that needs no proof
   */
  long quarantineUnverified(MerkleFrontier frontier, long trustedSize);

  /**
   * Replaces the stored nodes that differ from those that {@code nodes} visits, and returns whether
   * any did. The last file under each counts as damaged, so its backfill compares the nodes around
   * it. Blocks; thread-safe.
   *
   * @param verifier proves {@code nodes} before any change. If it throws, nothing changes.
   */
  boolean quarantineConflicts(Consumer<MerkleFrontier.NodeVisitor> nodes, Runnable verifier);

  /**
   * Returns whether the segment with {@code position} is incomplete, and has a quarantined file.
   */
  boolean hasOnlyDamagedCopy(long position);

  /**
   * Applies {@code reader} to that file, which may be from a diverged execution. Blocks.
   *
   * @throws VerificationException if the file's index, or a block that is read, is damaged
   */
  <T> T readDamagedSegment(long position, Function<ArchiveStore.Segment, T> reader);
}
