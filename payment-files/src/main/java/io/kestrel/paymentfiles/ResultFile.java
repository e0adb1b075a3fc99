package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.PrivateFiles;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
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
import org.apache.commons.io.FilenameUtils;

/**
 * One run's result, which appears whole or not at all. Each run writes its own partial file, and
 * locks it so that a later run can tell it from that of a crashed run.
 */
final class ResultFile implements Closeable {
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);

  private final Path file;
  private final Path partialFile;
  private final FileChannel channel;
  private final Writer writer;

  ResultFile(Path file) throws IOException {
    this.file = file;
    deleteAbandonedFiles(file);
    partialFile = Path.of("%s.%08x.partial".formatted(file, ThreadLocalRandom.current().nextInt()));
    channel =
        FileChannel.open(
            partialFile,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PrivateFiles.FILE_PERMISSIONS);
    acquireLock(channel);
    writer =
        new BufferedWriter(
            new OutputStreamWriter(Channels.newOutputStream(channel), UTF_8.newEncoder()));
  }

  /** Returns the default result file. NAME and NAME.CSV leave the usual one to a NAME.csv. */
  static Path deriveName(Path paymentFile, String extension) throws IOException {
    String name = paymentFile.toString();
    String baseName =
        FilenameUtils.getExtension(name).equalsIgnoreCase(extension)
            ? FilenameUtils.removeExtension(name)
            : name;
    Path sibling = Path.of(baseName + "." + extension);
    boolean isShared = Files.exists(sibling) && !Files.isSameFile(sibling, paymentFile);
    return Path.of((isShared ? name + ".result-2." : baseName + ".result.") + extension);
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

  Writer getWriter() {
    return writer;
  }

  /**
   * Returns the file that has the result. One with a pending row replaces no other result, which
   * may have that row's final status.
   */
  Path publishResult(boolean hasPendingRow) throws IOException {
    writer.flush();
    channel.force(true);
    Path pendingFile = Path.of(file + ".pending");
    Path target = hasPendingRow && file.toFile().length() > 0 ? pendingFile : file;
    Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
    if (target.equals(file)) {
      Files.deleteIfExists(pendingFile);
    }
    return target;
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(partialFile);
  }
}
