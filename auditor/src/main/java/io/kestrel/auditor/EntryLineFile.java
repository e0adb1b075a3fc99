package io.kestrel.auditor;

import static java.util.Objects.requireNonNull;

import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.file.PrivateFiles;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file of {@link EntryLine}s, whose last whole line is its stored position. One process at a time
 * appends to it.
 */
final class EntryLineFile implements AutoCloseable {
  private static final int BLOCK_BYTES = 8192;
  private static final int SECTOR_BYTES = 512;

  /** Exceeds the lines of one append, the only ones that can be unsynced. */
  private static final int MAX_UNSYNCED_BYTES = 32 << 20;

  private static final String LINE_PREFIX = "{\"cursor\":\"";

  private final Path file;
  private final FileChannel channel;

  /** Writes at the current end, also after a log rotation has truncated the file. */
  private final FileChannel appendChannel;

  EntryLineFile(Path file) throws IOException {
    this.file = file;
    Path absolute = file.toAbsolutePath();
    new FileSystemDirectory(requireNonNull(absolute.getParent()))
        .reloadFromDisk(String.valueOf(absolute.getFileName()));
    channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
            PrivateFiles.FILE_PERMISSIONS);
    appendChannel = FileChannel.open(file, StandardOpenOption.APPEND);
  }

  /**
   * Locks the file, removes the lines of an incomplete write, and returns the cursor of the last
   * whole one.
   */
  @Nullable EntryCursor resumeWriting() throws IOException {
    if (channel.tryLock() == null) {
      throw new CommandFailure(file + " is in use; stop the follower that writes it");
    }
    long endOffset = findLineStart(findWrittenEnd());
    String line = readBlock(endOffset == 0 ? 0 : findLineStart(endOffset - 1), BLOCK_BYTES);
    if (endOffset == 0 ? !isIncompleteFirstAppend() : !line.startsWith(LINE_PREFIX)) {
      throw new InputException(
          "--output=%s has other content, expected an absent file or one that this command wrote"
              .formatted(file));
    }
    EntryCursor cursor =
        endOffset == 0
            ? null
            : EntryCursor.parse(line.substring(LINE_PREFIX.length()).split("\"", 2)[0]);
    channel.truncate(endOffset);
    return cursor;
  }

  void appendLines(String lines) throws IOException {
    long previousBytes = channel.size();
    try {
      Channels.newOutputStream(appendChannel).write(lines.getBytes(StandardCharsets.UTF_8));
      appendChannel.force(false);
    } catch (IOException exception) {
      // After a failed sync the lines stay readable, so the next run would continue after them.
      try {
        channel.truncate(previousBytes);
      } catch (IOException truncation) {
        exception.addSuppressed(truncation);
      }
      throw new IOException(
          "cannot append to %s: %s".formatted(file, exception.getMessage()), exception);
    }
  }

  /** Any sector of the first append may be NUL bytes, but each line that it starts is ours. */
  private boolean isIncompleteFirstAppend() throws IOException {
    if (channel.size() > MAX_UNSYNCED_BYTES) {
      return false;
    }
    String content = readBlock(0, MAX_UNSYNCED_BYTES);
    // A binary file can start with a few NUL bytes, which a lost sector cannot give.
    return (!content.startsWith("\0")
            || content.chars().limit(SECTOR_BYTES).allMatch(character -> character == 0))
        && content
            .lines()
            .map(line -> line.split("\0", 2)[0])
            .allMatch(start -> start.startsWith(LINE_PREFIX) || LINE_PREFIX.startsWith(start));
  }

  /** A page that never reached the disk reads as NUL bytes, which no line contains. */
  private long findWrittenEnd() throws IOException {
    long sizeBytes = channel.size();
    for (long start = Math.max(0, sizeBytes - MAX_UNSYNCED_BYTES);
        start < sizeBytes;
        start += BLOCK_BYTES) {
      int index = readBlock(start, BLOCK_BYTES).indexOf('\0');
      if (index >= 0) {
        return start + index;
      }
    }
    return sizeBytes;
  }

  /** Returns the offset after the last newline below {@code endOffset}, or 0. */
  private long findLineStart(long endOffset) throws IOException {
    for (long end = endOffset; end > 0; end -= BLOCK_BYTES) {
      long start = Math.max(0, end - BLOCK_BYTES);
      int index = readBlock(start, (int) (end - start)).lastIndexOf('\n');
      if (index >= 0) {
        return start + index + 1;
      }
    }
    return 0;
  }

  private String readBlock(long offset, int length) throws IOException {
    return new String(
        Channels.newInputStream(channel.position(offset)).readNBytes(length),
        StandardCharsets.ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      appendChannel.close();
    }
  }
}
