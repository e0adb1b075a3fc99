package io.kestrel.storage.log;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of the newest {@link SyncMarker}'s durable address, because one bad sector can take
 * the last records together with their markers. It is synced only when it is closed: a value that
 * is old or torn merely shows less. Used only by tasks of the log's write queue.
 */
final class DurableAddressFile implements AutoCloseable {
  private static final String FILE_NAME = "durable-address";
  private static final int VERSION = 1;

  private final Directory directory;
  private @Nullable DiskFile file;

  DurableAddressFile(Directory directory) {
    this.directory = directory;
  }

  /** Returns an address below which everything had been synced; 0 if the file shows none. */
  long readAddress() {
    byte[] content = directory.readFile(FILE_NAME);
    ByteReader body = content == null ? null : Frames.decode(content, 0, 0);
    if (body == null) {
      return 0;
    }
    body.expectVersion("durable log address", VERSION);
    return body.readLong();
  }

  void writeAddress(long address) {
    if (file == null) {
      file = directory.openForWriting(FILE_NAME);
    }
    file.write(0, Frames.encode(0, body -> body.writeByte(VERSION).writeLong(address)));
  }

  @Override
  public void close() {
    try (DiskFile written = file) {
      if (written != null) {
        written.sync();
      }
    }
  }
}
