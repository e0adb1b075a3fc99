package io.kestrel.storage.log;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.DiskLoad;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.WriteQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes commit groups to their files, in order. Used only by tasks of the log's write queue. */
final class LogWriter implements AutoCloseable {
  private static final int STEP_COUNT = 32;

  private record OpenFile(long sequence, DiskFile file, LogFileHeader header) {}

  private final LogFiles files;
  private final DiskLoad diskLoad;

  /** Prepares and frees files, so that no sync waits for that. */
  private final WriteQueue maintenanceQueue;

  private @Nullable OpenFile currentFile;

  /** Counts the steps of {@link #prepareNextFile}, over all files. */
  private long preparationProgress;

  private long firstRetainedSequence;

  LogWriter(LogFiles files, WriteQueue maintenanceQueue, DiskLoad diskLoad) {
    this.diskLoad = diskLoad;
    this.files = files;
    this.maintenanceQueue = maintenanceQueue;
  }

  void writeGroup(CommitGroup group) {
    OpenFile target = openFile(LogAddress.getFileSequence(group.startAddress()));
    int fileOffset = LogAddress.getFileOffset(group.startAddress());
    byte[] buffer = group.frames().getBuffer();
    for (int offset = 0;
        offset < group.frames().getSize();
        offset += Frames.HEADER_BYTES + Frames.getBodyLength(buffer, offset)) {
      Frames.writeChecksum(buffer, offset, target.header.getChecksumSeed(fileOffset + offset));
    }
    target.file.write(fileOffset, group.frames());

    prepareNextFile(target.sequence + 1, fileOffset + group.frames().getSize());
  }

  /** Allocates the next file in steps while the current one fills, so the disk sees no burst. */
  private void prepareNextFile(long sequence, int fileOffset) {
    int stepBytes = files.getFileBytes() / STEP_COUNT;
    int step = Math.min(STEP_COUNT, fileOffset / (stepBytes * 3 / 4));
    long progress = sequence * (STEP_COUNT + 1) + step;
    if (step > 0 && progress > preparationProgress) {
      preparationProgress = progress;
      if (step == STEP_COUNT) {
        maintenanceQueue.submit(() -> files.prepareFile(sequence, diskLoad.isSaturated()));
      } else if (!diskLoad.isSaturated()) {
        maintenanceQueue.submit(() -> files.allocateFile(sequence, step * stepBytes));
      }
    }
  }

  void syncFile() {
    Objects.requireNonNull(currentFile).file.sync();
  }

  /** Writes the marker that follows a synced group, and frees the files that it prunes. */
  void writeMarker(SyncMarker marker) {
    OpenFile target = Objects.requireNonNull(currentFile);
    int fileOffset = LogAddress.getFileOffset(marker.durableAddress());
    ByteWriter frame = Frames.encode(target.header.getChecksumSeed(fileOffset), marker);
    target.file.write(fileOffset, frame);

    long pruneSequence =
        Math.min(target.sequence, LogAddress.getFileSequence(marker.pruneAddress()));
    if (pruneSequence > firstRetainedSequence) {
      // Without a durable marker, recovery would report the freed files as missing.
      target.file.sync();
      firstRetainedSequence = pruneSequence;
      maintenanceQueue.submit(() -> files.freeFilesBelow(pruneSequence));
    }
  }

  @Override
  public void close() {
    maintenanceQueue.drain();
    closeCurrentFile();
  }

  private OpenFile openFile(long sequence) {
    if (currentFile != null && currentFile.sequence == sequence) {
      return currentFile;
    }
    closeCurrentFile();
    files.prepareFile(sequence, diskLoad.isSaturated());
    DiskFile file = files.openForWriting(sequence);
    LogFileHeader header = LogFiles.readHeader(file, sequence);
    if (header == null) {
      file.close();
      throw new UncheckedIOException(
          new IOException("new log file " + sequence + " has a damaged header; check the disk"));
    }
    currentFile = new OpenFile(sequence, file, header);
    return currentFile;
  }

  private void closeCurrentFile() {
    if (currentFile != null) {
      currentFile.file.close();
    }
  }
}
