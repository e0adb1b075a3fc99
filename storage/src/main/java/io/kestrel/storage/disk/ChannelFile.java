package io.kestrel.storage.disk;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;

/** An open file of the real file system. */
record ChannelFile(Path path, FileChannel channel, DirectWriter directWriter) implements DiskFile {
  /** The JDK keeps a direct buffer per thread, as large as that thread's largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  /** A shorter direct write costs more time than the pages that it saves. */
  private static final int MIN_DIRECT_BYTES = 32 << 10;

  ChannelFile(Path path, FileChannel channel) {
    this(path, channel, new DirectWriter(path));
  }

  @Override
  public long getSize() {
    return FileOperation.call("read the size of", path, channel::size);
  }

  @Override
  public byte[] read(long fileOffset, int length) {
    byte[] bytes = new byte[length];
    int readLength = readInto(fileOffset, bytes, length);
    return readLength == length ? bytes : Arrays.copyOf(bytes, readLength);
  }

  @Override
  public int readInto(long fileOffset, byte[] bytes, int length) {
    return FileOperation.call(
        "read",
        path,
        () -> {
          int offset = 0;
          while (offset < length) {
            int count = channel.read(wrapSlice(bytes, offset, length), fileOffset + offset);
            if (count < 0) {
              break;
            }
            offset += count;
          }
          return offset;
        });
  }

  @Override
  public void write(long fileOffset, byte[] buffer, int length) {
    writeRange(fileOffset, buffer, 0, length);
  }

  /** The partial pages at both ends go through the page cache, so no file needs padding. */
  @Override
  public void writeUncached(long fileOffset, byte[] buffer, int length) {
    int start = Math.floorMod(-fileOffset, DirectWriter.PAGE_BYTES);
    int end = length - Math.floorMod(fileOffset + length, DirectWriter.PAGE_BYTES);
    if (end - start < MIN_DIRECT_BYTES) {
      write(fileOffset, buffer, length);
      return;
    }
    writeRange(fileOffset, buffer, 0, start);
    ByteBuffer pages = ByteBuffer.wrap(buffer, start, end - start);
    if (!FileOperation.call(
        "write", path, () -> directWriter.tryWrite(fileOffset + start, pages))) {
      writeRange(fileOffset, buffer, start, end);
      startWriteback();
    }
    writeRange(fileOffset, buffer, end, length);
  }

  @Override
  public MemorySegment mapRange(long fileOffset, long length, Arena arena) {
    return FileOperation.call(
        "map", path, () -> channel.map(FileChannel.MapMode.READ_ONLY, fileOffset, length, arena));
  }

  @Override
  public void truncate(long size) {
    FileOperation.run("truncate", path, () -> channel.truncate(size));
  }

  @Override
  public void startWriteback() {
    PageCache.startWriteback(path);
  }

  @Override
  public void sync() {
    FileOperation.run("sync", path, () -> channel.force(false));
  }

  @Override
  public void close() {
    FileOperation.run(
        "close",
        path,
        () -> {
          try (channel) {
            directWriter.close();
          }
        });
  }

  /** Writes a part of {@code buffer}, whose first byte belongs at {@code fileOffset}. */
  private void writeRange(long fileOffset, byte[] buffer, int start, int end) {
    FileOperation.run(
        "write",
        path,
        () -> {
          int offset = start;
          while (offset < end) {
            offset += channel.write(wrapSlice(buffer, offset, end), fileOffset + offset);
          }
        });
  }

  private static ByteBuffer wrapSlice(byte[] bytes, int offset, int end) {
    return ByteBuffer.wrap(bytes, offset, Math.min(end - offset, MAX_TRANSFER_BYTES));
  }
}
