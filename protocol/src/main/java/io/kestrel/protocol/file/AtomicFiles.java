package io.kestrel.protocol.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Replaces files so that a power loss leaves either the old content or the whole new one. */
public final class AtomicFiles {
  private AtomicFiles() {}

  /**
   * Syncs {@code temporaryFile}, and renames it to {@code file}. The new content is durable only
   * after {@link DurableDirectories#syncDirectory}.
   */
  public static void replaceFile(Path temporaryFile, Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
