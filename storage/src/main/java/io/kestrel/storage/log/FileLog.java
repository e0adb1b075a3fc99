package io.kestrel.storage.log;

import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.core.store.WriteAheadLog.RecordVisitor;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.disk.WriteQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log, with group commit: records that arrive during one sync share the next. The
 * ordering stage only encodes into memory; checksums and system calls run on the write queue. A
 * start erases a torn tail before it appends there, so no stale frame can follow a new one.
 */
public final class FileLog implements WriteAheadLog, AutoCloseable {
  static final int MAX_RECORD_BYTES = 256 << 20;

  /** Records are written at this volume even if nobody waits for them. */
  private static final int WRITE_THRESHOLD_BYTES = 1 << 20;

  /**
   * The threshold after a requested sync. The next request is near, and on a slow disk it would
   * wait for the sync of these records before its own.
   */
  private static final int DEFERRED_WRITE_THRESHOLD_BYTES = 8 << 20;

  /** From this volume of records that are not durable, the replica accepts no further batch. */
  private static final int BACKLOG_BYTES = 48 << 20;

  /**
   * Above this volume, an append waits for the disk. The difference holds the batches in progress.
   */
  private static final int MAX_PENDING_BYTES = 64 << 20;

  private static final int MAX_SPARE_BYTES = 4 << 20;

  private final LogFiles files;
  private final LogWriter writer;
  private final DurableAddressFile durableAddressFile;
  private final WriteQueue writeQueue;
  private final Executor orderingStage;

  /** A file takes no more records from this offset, so that most fit in its allocated size. */
  private final int rotationOffset;

  /** What the replay found. Used on the ordering stage. */
  private List<DamagedRange> newDamage = List.of();

  // The remaining fields are guarded by this.

  /** The groups that are not durable yet, oldest first. Only {@link #openGroup} still grows. */
  private final Deque<CommitGroup> pendingGroups = new ArrayDeque<>();

  private @Nullable CommitGroup openGroup;

  /** One group grows while the previous one is written, so two buffers alternate. */
  private final Deque<ByteWriter> spareBuffers = new ArrayDeque<>();

  private long pendingBytes;
  private boolean isCommitRunning;
  private int writeThresholdBytes = WRITE_THRESHOLD_BYTES;

  /** Where the next group starts; 0 before the replay. */
  private long nextGroupAddress;

  /** Its group starts with a marker for the records that the replay has synced. */
  private long firstGroupAddress;

  private long previousGroupEndAddress;
  private long pruneAddress;

  /** Becomes {@link #pruneAddress} once the log is durable up to {@link #pruneBarrierAddress}. */
  private long requestedPruneAddress;

  private long pruneBarrierAddress;

  /**
   * {@code parent} gets the {@link DurableAddressFile}, which thus outlives a loss of {@code
   * directory}.
   */
  public FileLog(
      Directory parent,
      Directory directory,
      int fileBytes,
      StorageThreads threads,
      RandomGenerator random) {
    files = new LogFiles(directory, fileBytes, random);
    writer = new LogWriter(files, threads.createQueue("log-files"), threads.diskLoad());
    durableAddressFile = new DurableAddressFile(parent);
    writeQueue = threads.createQueue("log");
    orderingStage = threads.orderingStage();
    rotationOffset = fileBytes - fileBytes / 16;
  }

  @Override
  public boolean replay(RecordVisitor visitor) {
    LogRecovery recovery = new LogRecovery(visitor);
    recovery.replayFiles(files);
    recovery.requireDurable(durableAddressFile.readAddress());
    synchronized (this) {
      InvariantViolation.check(pendingGroups.isEmpty(), "the log was replayed after an append");
      long tailAddress = recovery.getTailAddress();
      if (recovery.isTailReusable() && LogAddress.getFileOffset(tailAddress) < rotationOffset) {
        files.eraseTail(tailAddress);
        nextGroupAddress = tailAddress;
      } else {
        nextGroupAddress =
            LogAddress.create(recovery.getLastFileSequence() + 1, LogFileHeader.SIZE);
      }
      firstGroupAddress = nextGroupAddress;
      previousGroupEndAddress = recovery.getEndAddress();
      pruneAddress = recovery.getPruneAddress();
      requestedPruneAddress = pruneAddress;
      newDamage = recovery.listNewDamage();
      return newDamage.isEmpty();
    }
  }

  @Override
  public void acknowledgeDamage() {
    newDamage.forEach(this::appendFrame);
  }

  @Override
  public long append(Encodable record) {
    return appendFrame(body -> body.writeEnum(FrameType.RECORD).write(record));
  }

  private long appendFrame(Encodable body) {
    long address;
    long totalBytes;
    boolean isWriteDue;
    synchronized (this) {
      CommitGroup group = getOrCreateOpenGroup();
      address = group.getEndAddress();
      Frames.append(group.frames(), body);
      long frameBytes = group.getEndAddress() - address;
      InvariantViolation.check(
          frameBytes <= MAX_RECORD_BYTES,
          "log record of %d bytes, expected at most %d",
          frameBytes,
          MAX_RECORD_BYTES);
      pendingBytes += frameBytes;
      totalBytes = pendingBytes;
      isWriteDue = pendingBytes >= writeThresholdBytes;
      // A rotation inside a group would cost a second sync, so the group may extend its file.
      if (LogAddress.getFileOffset(group.getEndAddress()) >= 2 * rotationOffset) {
        closeGroup(group);
      }
    }
    if (isWriteDue) {
      startCommit();
    }
    if (totalBytes > MAX_PENDING_BYTES) {
      writeQueue.drain();
    }
    return address;
  }

  @Override
  public synchronized boolean hasWriteBacklog() {
    return pendingBytes >= BACKLOG_BYTES;
  }

  @Override
  public void sync(Runnable onDurable) {
    if (addCallback(onDurable)) {
      startCommit();
    } else {
      orderingStage.execute(onDurable);
    }
  }

  @Override
  public byte @Nullable [] read(long address) {
    synchronized (this) {
      for (CommitGroup group : pendingGroups) {
        if (group.containsAddress(address)) {
          return group.copyRecord(address);
        }
      }
    }
    return files.readRecord(address);
  }

  /** Files are freed only after all earlier appends are durable. */
  @Override
  public void prune(long address) {
    synchronized (this) {
      if (LogAddress.getFileSequence(address)
          <= LogAddress.getFileSequence(requestedPruneAddress)) {
        return;
      }
      CommitGroup group = getOrCreateOpenGroup();
      pruneBarrierAddress = group.getEndAddress();
      requestedPruneAddress = Math.min(address, pruneBarrierAddress);
      closeGroup(group);
    }
    startCommit();
  }

  /** Makes all records durable and closes the files. */
  @Override
  public void close() {
    sync(() -> {});
    writeQueue.drain();
    writer.close();
    durableAddressFile.close();
  }

  private synchronized boolean addCallback(Runnable onDurable) {
    return !pendingGroups.isEmpty() && pendingGroups.getLast().callbacks().add(onDurable);
  }

  private CommitGroup getOrCreateOpenGroup() {
    if (openGroup != null) {
      return openGroup;
    }
    InvariantViolation.check(nextGroupAddress > 0, "the log was changed before its replay");
    ByteWriter buffer = spareBuffers.isEmpty() ? new ByteWriter() : spareBuffers.pop().reset();
    if (nextGroupAddress == firstGroupAddress
        || LogAddress.getFileOffset(nextGroupAddress) == LogFileHeader.SIZE) {
      Frames.append(buffer, new SyncMarker(previousGroupEndAddress, pruneAddress));
      pendingBytes += buffer.getSize();
    }
    openGroup = new CommitGroup(nextGroupAddress, buffer);
    pendingGroups.add(openGroup);
    return openGroup;
  }

  /** Ends the open group, and reserves the space of the marker that follows it. */
  private void closeGroup(CommitGroup group) {
    openGroup = null;
    previousGroupEndAddress = group.getEndAddress();
    nextGroupAddress = previousGroupEndAddress + SyncMarker.FRAME_BYTES;
    if (LogAddress.getFileOffset(nextGroupAddress) >= rotationOffset) {
      long nextSequence = LogAddress.getFileSequence(nextGroupAddress) + 1;
      nextGroupAddress = LogAddress.create(nextSequence, LogFileHeader.SIZE);
    }
  }

  private void startCommit() {
    synchronized (this) {
      if (isCommitRunning || pendingGroups.isEmpty()) {
        return;
      }
      isCommitRunning = true;
    }
    writeQueue.submit(this::writeOldestGroup);
  }

  private void writeOldestGroup() {
    CommitGroup group;
    synchronized (this) {
      group = pendingGroups.getFirst();
      if (pendingGroups.size() == 1 && openGroup != null) {
        closeGroup(group);
      }
    }
    writer.writeGroup(group);
    writeQueue.submit(() -> syncGroup(group));
  }

  private void syncGroup(CommitGroup group) {
    writer.syncFile();
    SyncMarker marker;
    boolean hasMoreGroups;
    synchronized (this) {
      if (group.getEndAddress() >= pruneBarrierAddress) {
        pruneAddress = requestedPruneAddress;
      }
      marker = new SyncMarker(group.getEndAddress(), pruneAddress);
      pendingGroups.removeFirst();
      pendingBytes -= group.frames().getSize();
      if (spareBuffers.size() < 2 && group.frames().getSize() <= MAX_SPARE_BYTES) {
        spareBuffers.push(group.frames());
      }
      // Submitted under the lock, so that a later sync's callback cannot overtake these.
      List<Runnable> callbacks = group.callbacks();
      if (!callbacks.isEmpty()) {
        orderingStage.execute(() -> callbacks.forEach(Runnable::run));
      }
      writeThresholdBytes =
          callbacks.isEmpty() ? WRITE_THRESHOLD_BYTES : DEFERRED_WRITE_THRESHOLD_BYTES;
      hasMoreGroups = isCommitNeeded();
      isCommitRunning = hasMoreGroups;
    }
    writer.writeMarker(marker);
    durableAddressFile.writeAddress(marker.durableAddress());
    if (hasMoreGroups) {
      writeQueue.submit(this::writeOldestGroup);
    }
  }

  private boolean isCommitNeeded() {
    CommitGroup oldest = pendingGroups.peekFirst();
    boolean isOldestClosed = pendingGroups.size() > 1 || openGroup == null;
    return oldest != null
        && (isOldestClosed || !oldest.callbacks().isEmpty() || pendingBytes >= writeThresholdBytes);
  }
}
