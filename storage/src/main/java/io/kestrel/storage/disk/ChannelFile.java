package io.kestrel.storage.disk;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;

/** An open file of the real file system. */
record ChannelFile(Path path, FileChannel channel) implements DiskFile {
  /** The JDK keeps a direct buffer per thread, as large as that thread's largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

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
    FileOperation.run(
        "write",
        path,
        () -> {
          int offset = 0;
          while (offset < length) {
            offset += channel.write(wrapSlice(buffer, offset, length), fileOffset + offset);
          }
        });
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
    FileOperation.run("close", path, channel::close);
  }

  private static ByteBuffer wrapSlice(byte[] bytes, int offset, int end) {
    return ByteBuffer.wrap(bytes, offset, Math.min(end - offset, MAX_TRANSFER_BYTES));
  }
}
