package io.kestrel.storage.archive;

import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.DiskFile;
import java.nio.channels.NonWritableChannelException;
import org.jspecify.annotations.Nullable;

/** An archived segment as a read-only file, for sequential readers that verify it themselves. */
public final class ObjectFile implements DiskFile {
  private static final int READ_AHEAD_BYTES = 4 << 20;

  private final StoredObject object;
  private final long sizeBytes;
  private byte[] buffer = new byte[0];
  private long bufferOffset;

  private ObjectFile(StoredObject object, long sizeBytes) {
    this.object = object;
    this.sizeBytes = sizeBytes;
  }

  /** Returns null if the store lacks the segment. */
  public static @Nullable ObjectFile openSegment(
      ObjectStore store, ArchivedRange range, long segmentIndex) {
    StoredObject object =
        RangeCatalog.readCatalog(store, range)
            .getObject(RangeCatalog.formatSegmentKey(segmentIndex));
    long sizeBytes = object.store().getSize(object.name());
    return sizeBytes == ObjectStore.ABSENT ? null : new ObjectFile(object, sizeBytes);
  }

  @Override
  public long getSize() {
    return sizeBytes;
  }

  @Override
  public synchronized byte[] read(long fileOffset, int length) {
    if (fileOffset >= sizeBytes) {
      return new byte[0];
    }
    if (fileOffset < bufferOffset
        || Math.min(sizeBytes, fileOffset + length) > bufferOffset + buffer.length) {
      buffer = object.read(fileOffset, Math.max(length, READ_AHEAD_BYTES));
      bufferOffset = fileOffset;
    }
    return ByteRangeSource.wrap(buffer).read(fileOffset - bufferOffset, length);
  }

  @Override
  public void write(long fileOffset, byte[] bytes, int length) {
    throw new NonWritableChannelException();
  }

  @Override
  public void truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
