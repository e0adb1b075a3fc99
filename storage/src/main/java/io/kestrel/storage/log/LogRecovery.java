package io.kestrel.storage.log;

import io.kestrel.core.store.WriteAheadLog.RecordVisitor;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the log at start. Unreadable bytes are damage if a later {@link SyncMarker} shows
 * that they had been durable, and a torn write otherwise. Reading resumes at the next marker.
 */
public final class LogRecovery {
  private final RecordVisitor visitor;

  private long lastFileSequence;
  private long endAddress;
  private long pruneAddress;

  private final List<DamagedRange> damagedRanges = new ArrayList<>();
  private final List<DamagedRange> acknowledgedRanges = new ArrayList<>();

  LogRecovery(RecordVisitor visitor) {
    this.visitor = visitor;
  }

  /**
   * Visits the intact records of a log without changing any file. Returns false if a synced record
   * is damaged.
   */
  public static boolean scanRecords(Directory directory, RecordVisitor visitor) {
    return scanFiles(directory, visitor).listNewDamage().isEmpty();
  }

  /**
   * Returns whether the log has every record that was synced, also by the {@link
   * DurableAddressFile} in {@code parent}. A start acknowledges damage before it has fetched
   * anything, so that damage counts until a snapshot has pruned it.
   *
   * @param directory null if it is lost
   */
  public static boolean isComplete(Directory parent, @Nullable Directory directory) {
    long durableAddress = new DurableAddressFile(parent).readAddress();
    LogRecovery recovery =
        directory == null ? new LogRecovery((_, _) -> {}) : scanFiles(directory, (_, _) -> {});
    recovery.requireDurable(durableAddress);
    return recovery.listNewDamage().isEmpty()
        && recovery.acknowledgedRanges.stream()
            .allMatch(range -> range.endAddress() <= recovery.pruneAddress);
  }

  private static LogRecovery scanFiles(Directory directory, RecordVisitor visitor) {
    LogRecovery recovery = new LogRecovery(visitor);
    for (long sequence : FileNames.listNumbers(directory, LogFiles.LOG_SUFFIX)) {
      byte[] content = directory.readFile(LogFiles.getFileName(sequence));
      if (content != null) {
        recovery.lastFileSequence = sequence;
        recovery.replayFile(content, content.length);
      }
    }
    return recovery;
  }

  /** Visits the records, and syncs them: a killed process may have left them in the page cache. */
  void replayFiles(LogFiles files) {
    files.syncDirectory();
    for (long sequence : files.listSequences()) {
      try (DiskFile file = files.openForWriting(sequence)) {
        file.sync();
        lastFileSequence = sequence;
        replayFile(file.read(0, Math.toIntExact(file.getSize())), files.getFileBytes());
        if (file.hasReadFailed()) {
          // The bad sector may have held the last records together with their marker.
          recordDamagedTail();
        }
      }
    }
  }

  /** Records as damage whatever the frames so far lack up to {@code durableAddress}. */
  void requireDurable(long durableAddress) {
    if (durableAddress > endAddress) {
      damagedRanges.add(new DamagedRange(endAddress, durableAddress));
      // The addresses of a lost file are not used again.
      lastFileSequence = Math.max(lastFileSequence, LogAddress.getFileSequence(durableAddress));
    }
  }

  /** Returns the damage that is neither pruned nor acknowledged. */
  List<DamagedRange> listNewDamage() {
    return damagedRanges.stream()
        .filter(range -> range.endAddress() > pruneAddress)
        .filter(
            range ->
                acknowledgedRanges.stream()
                    .noneMatch(known -> known.coversRange(range, pruneAddress)))
        .toList();
  }

  /** Returns the first address of the last file that follows all its intact frames. */
  long getTailAddress() {
    return Math.max(endAddress, LogAddress.create(lastFileSequence, LogFileHeader.SIZE));
  }

  /** Returns whether the last file exists, and nothing from its tail address on was durable. */
  boolean isTailReusable() {
    return lastFileSequence > 0
        && damagedRanges.stream().allMatch(range -> range.endAddress() <= getTailAddress());
  }

  long getLastFileSequence() {
    return lastFileSequence;
  }

  /** Returns the end of the last intact frame. */
  long getEndAddress() {
    return endAddress;
  }

  long getPruneAddress() {
    return pruneAddress;
  }

  private void replayFile(byte[] content, int expectedBytes) {
    LogFileHeader header = LogFileHeader.decode(content, lastFileSequence);
    if (header != null) {
      replayFrames(content, header);
    }
    if (header == null || content.length < expectedBytes) {
      // The header and the size were durable before the file received its name.
      recordDamagedTail();
    }
  }

  private void recordDamagedTail() {
    damagedRanges.add(
        new DamagedRange(getTailAddress(), LogAddress.create(lastFileSequence + 1, 0)));
  }

  private void replayFrames(byte[] content, LogFileHeader header) {
    int offset = LogFileHeader.SIZE;
    while (offset < content.length) {
      ByteReader body = Frames.decode(content, offset, header.getChecksumSeed(offset));
      if (body == null) {
        offset = findMarkerCandidate(content, offset + 1);
      } else {
        long address = LogAddress.create(lastFileSequence, offset);
        int frameBytes = Frames.HEADER_BYTES + body.getRemaining();
        replayFrame(address, body);
        endAddress = address + frameBytes;
        offset += frameBytes;
      }
    }
  }

  private void replayFrame(long address, ByteReader body) {
    switch (FrameType.decode(body)) {
      case RECORD -> visitor.visitRecord(address, body.readRaw(body.getRemaining()));
      case ACKNOWLEDGED_DAMAGE -> acknowledgedRanges.add(DamagedRange.decode(body));
      case SYNC_MARKER -> {
        SyncMarker marker = SyncMarker.decode(body);
        requireDurable(marker.durableAddress());
        pruneAddress = Math.max(pruneAddress, marker.pruneAddress());
      }
    }
  }

  /** Returns the next offset with a marker's length and type, or the length of the content. */
  private static int findMarkerCandidate(byte[] content, int firstOffset) {
    for (int offset = firstOffset; offset <= content.length - SyncMarker.FRAME_BYTES; offset++) {
      if (content[offset + Frames.HEADER_BYTES] == FrameType.SYNC_MARKER.ordinal()
          && Frames.getBodyLength(content, offset) == SyncMarker.BODY_BYTES) {
        return offset;
      }
    }
    return content.length;
  }
}
