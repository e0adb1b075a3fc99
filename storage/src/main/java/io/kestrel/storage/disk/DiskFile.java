package io.kestrel.storage.disk;

import io.kestrel.protocol.codec.ByteWriter;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * An open file. Thread-safe. A power loss may drop or tear any write since the last {@link #sync}.
 */
public interface DiskFile extends ByteRangeSource, AutoCloseable {
  /** How much a long write adds between two calls of {@link #startWriteback}. */
  int WRITEBACK_BYTES = 256 << 10;

  /** Does what {@link #read} does at the start of {@code buffer}, and returns the byte count. */
  default int readInto(long fileOffset, byte[] buffer, int length) {
    byte[] bytes = read(fileOffset, length);
    System.arraycopy(bytes, 0, buffer, 0, bytes.length);
    return bytes.length;
  }

  /**
   * Returns a read-only view of existing bytes that never change, until {@code arena} is closed.
   */
  default MemorySegment mapRange(long fileOffset, long length, Arena arena) {
    return MemorySegment.ofArray(read(fileOffset, Math.toIntExact(length)));
  }

  /** Returns whether a read has returned zeros for a bad sector; see {@link BadSectorDirectory}. */
  default boolean hasReadFailed() {
    return false;
  }

  /** Writes the first {@code length} bytes of {@code buffer}. */
  void write(long fileOffset, byte[] buffer, int length);

  default void write(long fileOffset, ByteWriter content) {
    write(fileOffset, content.getBuffer(), content.getSize());
  }

  /**
   * Does what {@link #write} does for bytes that are not read soon, if possible without the page
   * cache. It may wait for the disk, and still needs a {@link #sync}.
   */
  default void writeUncached(long fileOffset, byte[] buffer, int length) {
    write(fileOffset, buffer, length);
  }

  /** Shortens the file to at most {@code size} bytes. */
  void truncate(long size);

  /**
   * Advises that the writes so far should go to the disk now. It promises nothing, but leaves a
   * later {@link #sync} little to do. A large sync would delay those of the log.
   */
  default void startWriteback() {}

  void sync();

  @Override
  void close();
}
