package io.kestrel.support;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/**
 * The temporary sibling of a file that must appear whole or not at all. Its name is random, since
 * process IDs repeat in containers. Its owner locks it, so that a later run can tell it from that
 * of a killed run, which it deletes.
 */
public final class PartialFile implements Closeable {
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);

  private final Path path;
  private final FileChannel channel;

  /** Creates a sibling of {@code file} with mode 0600. */
  public PartialFile(Path file) throws IOException {
    deleteAbandonedFiles(file);
    path = Path.of("%s.%08x.partial".formatted(file, ThreadLocalRandom.current().nextInt()));
    channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PrivateFiles.FILE_PERMISSIONS);
    acquireLock(channel);
  }

  /** Creates or replaces {@code file}, which then has mode 0600. */
  public static void replaceContent(Path file, byte[] content) throws IOException {
    try (PartialFile partialFile = new PartialFile(file)) {
      partialFile.openOutputStream().write(content);
      partialFile.publishAs(file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static void deleteAbandonedFiles(Path file) {
    Pattern name =
        Pattern.compile(
            Pattern.quote(String.valueOf(file.getFileName())) + "\\.[0-9a-f]{8}\\.partial");
    try (DirectoryStream<Path> partialFiles =
        Files.newDirectoryStream(
            requireNonNull(file.toAbsolutePath().getParent()),
            path -> name.matcher(path.getFileName().toString()).matches())) {
      for (Path path : partialFiles) {
        try (FileChannel other = FileChannel.open(path, StandardOpenOption.WRITE)) {
          // The owner of a new, empty file may not have locked it yet.
          boolean isNew =
              other.size() == 0
                  && Files.getLastModifiedTime(path)
                      .toInstant()
                      .isAfter(Instant.now().minus(LOCK_TIMEOUT));
          if (!isNew && acquireLock(other)) {
            Files.delete(path);
          }
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // An abandoned file costs only space.
    }
  }

  /** Returns false if another run has the lock, or the file system has no locks. */
  private static boolean acquireLock(FileChannel channel) {
    try {
      return channel.tryLock() != null;
    } catch (IOException | OverlappingFileLockException _) {
      return false;
    }
  }

  public Path getPath() {
    return path;
  }

  /** Returns an unbuffered stream, which {@link #close} closes. */
  public OutputStream openOutputStream() {
    return Channels.newOutputStream(channel);
  }

  /** Syncs the content, and renames the file to {@code target} as {@link Files#move} does. */
  public void publishAs(Path target, CopyOption... options) throws IOException {
    channel.force(true);
    Files.move(path, target, options);
  }

  /** Deletes the file unless it is published. */
  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(path);
  }
}
