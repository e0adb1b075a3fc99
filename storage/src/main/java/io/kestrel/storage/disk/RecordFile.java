package io.kestrel.storage.disk;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file of frames whose records are all visited when it is opened. It ends at the
 * first invalid frame, so it suits data that can be recomputed or fetched again. Thread-safe.
 */
public final class RecordFile implements AutoCloseable {
  private final DiskFile file;
  private final Object syncLock = new Object();
  private ByteWriter buffer = new ByteWriter(0);
  private long size;
  private long syncedSize;

  /** A later sync would succeed without the bytes that this one lost. Guarded by syncLock. */
  private @Nullable UncheckedIOException syncFailure;

  /** Opens or creates the file, and passes each intact record to {@code visitor}. */
  public RecordFile(Directory directory, String name, Consumer<ByteReader> visitor) {
    file = directory.openForWriting(name);
    truncate(visitFile(file, file.getSize(), visitor));
  }

  /** Drops the records from {@code newSize}. */
  public void truncate(long newSize) {
    synchronized (syncLock) {
      synchronized (this) {
        size = newSize;
        syncedSize = Math.min(syncedSize, newSize);
        if (size < file.getSize()) {
          // Without the sync, a power loss could bring dropped records back behind new ones.
          file.truncate(size);
          syncFile();
        }
      }
    }
  }

  /**
   * Visits the intact records among the first {@code sizeBytes} of a file of any length, and
   * returns their total size.
   */
  public static long visitFile(DiskFile file, long sizeBytes, Consumer<ByteReader> visitor) {
    long offset = 0;
    while (offset < sizeBytes) {
      int chunkBytes = (int) Math.min(Frames.READ_CHUNK_BYTES, sizeBytes - offset);
      int intactBytes = visitRecords(file.read(offset, chunkBytes), offset, visitor);
      if (intactBytes == 0) {
        int maxBodyBytes =
            Math.clamp(sizeBytes - offset, 0, Integer.MAX_VALUE) - Frames.HEADER_BYTES;
        ByteReader longRecord = Frames.read(file, offset, maxBodyBytes, offset);
        if (longRecord == null) {
          break;
        }
        intactBytes = Frames.HEADER_BYTES + longRecord.getRemaining();
        visitor.accept(longRecord);
      }
      offset += intactBytes;
    }
    return offset;
  }

  /** Visits the intact records at the start of {@code content}, and returns their total size. */
  public static int visitRecords(byte[] content, Consumer<ByteReader> visitor) {
    return visitRecords(content, 0, visitor);
  }

  /** Does the same for the part of a file that starts at {@code fileOffset}. */
  public static int visitRecords(byte[] content, long fileOffset, Consumer<ByteReader> visitor) {
    int offset = 0;
    ByteReader record;
    while ((record = Frames.decode(content, offset, fileOffset + offset)) != null) {
      offset += Frames.HEADER_BYTES + record.getRemaining();
      visitor.accept(record);
    }
    return offset;
  }

  /** Appends a record, without a sync, and returns the new size of the file. */
  public long append(Encodable record) {
    return appendAll(List.of(record), 0)[0];
  }

  /**
   * Appends records of about {@code expectedBytes} in one write, and returns their end offsets. A
   * long write bypasses the page cache.
   */
  public synchronized long[] appendAll(List<? extends Encodable> records, int expectedBytes) {
    buffer =
        buffer.getBuffer().length < expectedBytes ? new ByteWriter(expectedBytes) : buffer.reset();
    long[] endOffsets = new long[records.size()];
    for (int index = 0; index < endOffsets.length; index++) {
      int offset = buffer.getSize();
      Frames.append(buffer, records.get(index));
      Frames.writeChecksum(buffer.getBuffer(), offset, size + offset);
      endOffsets[index] = size + buffer.getSize();
    }
    file.writeUncached(size, buffer.getBuffer(), buffer.getSize());
    size += buffer.getSize();
    return endOffsets;
  }

  /** Makes all earlier records durable. Appends do not wait for it. */
  public void sync() {
    synchronized (syncLock) {
      long currentSize = getSize();
      if (currentSize > syncedSize) {
        syncFile();
        syncedSize = currentSize;
      }
    }
  }

  public synchronized long getSize() {
    return size;
  }

  /** Syncs and closes the file. */
  @Override
  public void close() {
    try (file) {
      sync();
    }
  }

  private void syncFile() {
    if (syncFailure != null) {
      throw new UncheckedIOException(syncFailure.getMessage(), new IOException(syncFailure));
    }
    try {
      file.sync();
    } catch (UncheckedIOException exception) {
      syncFailure = exception;
      throw exception;
    }
  }
}
