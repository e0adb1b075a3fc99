package io.kestrel.storage.disk;

import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;

/** An open file of a {@link BadSectorDirectory}. */
final class BadSectorFile implements DiskFile {
  private static final int SECTOR_BYTES = 4 << 10;

  private final DiskFile delegate;
  private volatile boolean hasReadFailed;

  BadSectorFile(DiskFile delegate) {
    this.delegate = delegate;
  }

  @Override
  public byte[] read(long fileOffset, int length) {
    try {
      return delegate.read(fileOffset, length);
    } catch (UncheckedIOException _) {
      byte[] buffer = new byte[length];
      return Arrays.copyOf(buffer, readSectors(fileOffset, buffer, length));
    }
  }

  @Override
  public int readInto(long fileOffset, byte[] buffer, int length) {
    try {
      return delegate.readInto(fileOffset, buffer, length);
    } catch (UncheckedIOException _) {
      return readSectors(fileOffset, buffer, length);
    }
  }

  @Override
  public boolean hasReadFailed() {
    return hasReadFailed;
  }

  @Override
  public long getSize() {
    return delegate.getSize();
  }

  @Override
  public void write(long fileOffset, byte[] buffer, int length) {
    delegate.write(fileOffset, buffer, length);
  }

  @Override
  public void writeUncached(long fileOffset, byte[] buffer, int length) {
    delegate.writeUncached(fileOffset, buffer, length);
  }

  @Override
  public MemorySegment mapRange(long fileOffset, long length, Arena arena) {
    try {
      return delegate.mapRange(fileOffset, length, arena);
    } catch (UncheckedIOException _) {
      return DiskFile.super.mapRange(fileOffset, length, arena);
    }
  }

  @Override
  public void truncate(long size) {
    delegate.truncate(size);
  }

  @Override
  public void startWriteback() {
    delegate.startWriteback();
  }

  @Override
  public void sync() {
    delegate.sync();
  }

  @Override
  public void close() {
    delegate.close();
  }

  /** Repeats a failed read sector by sector, and returns the byte count. */
  private int readSectors(long fileOffset, byte[] buffer, int maxLength) {
    int length = Math.clamp(getSize() - fileOffset, 0, maxLength);
    Arrays.fill(buffer, 0, length, (byte) 0);
    for (int offset = 0; offset < length; ) {
      int count =
          Math.min(
              length - offset, SECTOR_BYTES - Math.floorMod(fileOffset + offset, SECTOR_BYTES));
      try {
        byte[] sector = delegate.read(fileOffset + offset, count);
        System.arraycopy(sector, 0, buffer, offset, sector.length);
      } catch (UncheckedIOException exception) {
        if (exception.getCause() instanceof ClosedChannelException) {
          throw exception;
        }
        hasReadFailed = true;
      }
      offset += count;
    }
    return length;
  }
}
