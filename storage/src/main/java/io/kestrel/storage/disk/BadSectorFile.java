package io.kestrel.storage.disk;

import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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
    changeRange(fileOffset, fileOffset + length, () -> delegate.write(fileOffset, buffer, length));
  }

  @Override
  public void writeUncached(long fileOffset, byte[] buffer, int length) {
    changeRange(
        fileOffset, fileOffset + length, () -> delegate.writeUncached(fileOffset, buffer, length));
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
    changeRange(size, size, () -> delegate.truncate(size));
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

  /**
   * The kernel reads a sector before it changes a part of it. So if {@code change} fails, and
   * starts or ends inside an unreadable sector, it is repeated after that sector is replaced.
   */
  private void changeRange(long fileOffset, long endOffset, Runnable change) {
    try {
      change.run();
    } catch (UncheckedIOException exception) {
      boolean isStartReplaced = replaceUnreadableSector(Math.min(fileOffset, getSize()));
      boolean isEndReplaced = replaceUnreadableSector(endOffset);
      if (!isStartReplaced && !isEndReplaced) {
        throw exception;
      }
      change.run();
    }
  }

  /**
   * Writes the zeros that a read returns for the sector around {@code fileOffset}, if it is bad.
   */
  private boolean replaceUnreadableSector(long fileOffset) {
    long sectorOffset = fileOffset - fileOffset % SECTOR_BYTES;
    if (sectorOffset == fileOffset || readSector(sectorOffset, SECTOR_BYTES) != null) {
      return false;
    }
    long size = getSize();
    delegate.write(sectorOffset, new byte[SECTOR_BYTES], SECTOR_BYTES);
    delegate.truncate(size);
    return true;
  }

  /** Reads within one sector, and returns null if that fails. */
  private byte @Nullable [] readSector(long fileOffset, int length) {
    try {
      return delegate.read(fileOffset, length);
    } catch (UncheckedIOException exception) {
      if (exception.getCause() instanceof ClosedChannelException) {
        throw exception;
      }
      hasReadFailed = true;
      return null;
    }
  }

  /** Repeats a failed read sector by sector, and returns the byte count. */
  private int readSectors(long fileOffset, byte[] buffer, int maxLength) {
    int length = Math.clamp(getSize() - fileOffset, 0, maxLength);
    Arrays.fill(buffer, 0, length, (byte) 0);
    for (int offset = 0; offset < length; ) {
      int count =
          Math.min(
              length - offset, SECTOR_BYTES - Math.floorMod(fileOffset + offset, SECTOR_BYTES));
      byte[] sector = readSector(fileOffset + offset, count);
      if (sector != null) {
        System.arraycopy(sector, 0, buffer, offset, sector.length);
      }
      offset += count;
    }
    return length;
  }
}
