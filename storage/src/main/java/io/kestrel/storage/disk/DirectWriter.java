package io.kestrel.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole pages of a file with {@code O_DIRECT}. It opens the file at the first write, which
 * must precede any rename. Thread-safe. See journal/direct-writes.md.
 */
final class DirectWriter implements Closeable {
  static final int PAGE_BYTES = 4 << 10;

  private static final int BUFFER_BYTES = 1 << 20;

  /** There are at most as many as concurrent writes. */
  private static final Deque<ByteBuffer> BUFFERS = new ConcurrentLinkedDeque<>();

  private final Path path;
  private @Nullable FileChannel channel;
  private boolean isOpenAttempted;

  DirectWriter(Path path) {
    this.path = path;
  }

  /**
   * Writes {@code content}, or returns false if the file system has no direct I/O. {@code
   * fileOffset} and the length are multiples of {@link #PAGE_BYTES}.
   */
  synchronized boolean tryWrite(long fileOffset, ByteBuffer content) throws IOException {
    if (!isOpenAttempted) {
      isOpenAttempted = true;
      channel = tryOpen(path);
    }
    FileChannel target = channel;
    if (target == null) {
      return false;
    }
    ByteBuffer buffer = takeBuffer();
    for (int offset = 0; offset < content.remaining(); ) {
      int length = Math.min(BUFFER_BYTES, content.remaining() - offset);
      buffer.clear().put(0, content, content.position() + offset, length).limit(length);
      offset += target.write(buffer, fileOffset + offset);
    }
    BUFFERS.push(buffer);
    return true;
  }

  @Override
  public synchronized void close() throws IOException {
    isOpenAttempted = true;
    if (channel != null) {
      channel.close();
    }
  }

  private static ByteBuffer takeBuffer() {
    ByteBuffer buffer = BUFFERS.poll();
    return buffer != null
        ? buffer
        : ByteBuffer.allocateDirect(BUFFER_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES);
  }

  private static @Nullable FileChannel tryOpen(Path path) {
    try {
      // The JDK rejects a write that is not aligned to this block size.
      return PAGE_BYTES % Files.getFileStore(path).getBlockSize() == 0
          ? FileChannel.open(path, StandardOpenOption.WRITE, loadDirectOption())
          : null;
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
      // If the cause is a failed disk, the buffered write or its sync reports it.
      return null;
    }
  }

  /**
   * The JDK exports this class, but javac warns of any reference to it, which no annotation
   * suppresses.
   */
  private static OpenOption loadDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
