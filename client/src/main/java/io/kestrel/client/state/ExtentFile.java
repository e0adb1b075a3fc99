package io.kestrel.client.state;

import io.kestrel.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Records how long each file of an {@link IdLog} has been, so that a missing or shortened one is
 * detected. The first extent is that of the current file, and the others are of earlier files. An
 * extent is written after its records are durable, and is a lower bound. So it needs neither a lock
 * nor a sync, and a torn one is ignored. Thread-safe.
 */
final class ExtentFile {
  /**
   * The file that starts with the record {@code firstKey} and {@code firstValue} has {@code length}
   * bytes.
   */
  record Extent(long firstKey, long firstValue, long length) {
    static Extent create(ByteBuffer firstRecord, long length) {
      return new Extent(firstRecord.getLong(0), firstRecord.getLong(Long.BYTES), length);
    }

    boolean isOfFile(ByteBuffer firstRecord) {
      return firstRecord.limit() == IdRun.RECORD_BYTES && equals(create(firstRecord, length));
    }
  }

  private static final int FIELD_BYTES = 3 * Long.BYTES;
  private static final int EXTENT_BYTES = FIELD_BYTES + Long.BYTES;

  private final Path path;

  /** Its name lacks the log's suffix, so that a pattern that removes the log's files leaves it. */
  ExtentFile(Path logPath) {
    String name = String.valueOf(logPath.getFileName());
    this.path = logPath.resolveSibling(name.replaceFirst("\\.sent$", "") + ".extent");
  }

  Path getPath() {
    return path;
  }

  List<Extent> readExtents() throws IOException {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    } catch (NoSuchFileException absent) {
      return List.of();
    }
    List<Extent> extents = new ArrayList<>();
    for (int offset = 0; offset + EXTENT_BYTES <= bytes.limit(); offset += EXTENT_BYTES) {
      if (bytes.getLong(offset + FIELD_BYTES)
          == IdLogFormat.computeChecksum(bytes, offset, FIELD_BYTES)) {
        extents.add(
            Extent.create(
                bytes.slice(offset, IdRun.RECORD_BYTES),
                bytes.getLong(offset + IdRun.RECORD_BYTES)));
      }
    }
    return extents;
  }

  /**
   * Notes that the current file, which starts with {@code firstRecord}, has {@code length} durable
   * bytes.
   */
  void recordLength(ByteBuffer firstRecord, long length) throws IOException {
    List<Extent> extents = readExtents();
    Extent current = extents.isEmpty() ? null : extents.get(0);
    if (current != null && !current.isOfFile(firstRecord)) {
      writeExtent(current, StandardOpenOption.APPEND);
    } else if (current != null && current.length() >= length) {
      return;
    }
    writeExtent(Extent.create(firstRecord, length), StandardOpenOption.WRITE);
  }

  /** Durably adds an extent that no file has, so that every process treats the log as damaged. */
  void recordLoss() throws IOException {
    // The first extent is overwritten, possibly by another machine, so this one must follow it.
    for (int count = 0; count < 2; count++) {
      writeExtent(new Extent(IdLogReader.DAMAGE_KEY, 1, Long.MAX_VALUE), StandardOpenOption.APPEND);
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.force(false);
    }
  }

  private void writeExtent(Extent extent, StandardOpenOption mode) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(EXTENT_BYTES)
            .putLong(extent.firstKey())
            .putLong(extent.firstValue())
            .putLong(extent.length());
    bytes.putLong(IdLogFormat.computeChecksum(bytes, 0, FIELD_BYTES)).flip();
    try (FileChannel channel =
        FileChannel.open(
            path, Set.of(StandardOpenOption.CREATE, mode), PrivateFiles.FILE_PERMISSIONS)) {
      channel.write(bytes);
    }
  }
}
