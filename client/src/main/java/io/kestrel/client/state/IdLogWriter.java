package io.kestrel.client.state;

import static io.kestrel.client.state.IdRun.RECORD_BYTES;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the current file of an {@link IdLog}, which other processes of this machine extend and
 * rotate at any time. {@link SenderLock} excludes other machines, whose appends would not be
 * atomic. Not thread-safe.
 */
final class IdLogWriter {
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final Set<StandardOpenOption> OPTIONS =
      Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.APPEND);

  /** Inodes are reused, so a file key alone does not identify a file. */
  private record FileIdentity(@Nullable Object fileKey, ByteBuffer firstRecord) {}

  private final Path path;
  private final Path directory;
  private final ExtentFile extentFile;

  /** The file whose name is known to be durable. */
  private @Nullable FileIdentity syncedFile;

  IdLogWriter(Path path, ExtentFile extentFile) {
    this.path = path;
    this.extentFile = extentFile;
    this.directory = requireNonNull(path.getParent());
  }

  /** Returns once {@code records} would survive a power loss. They may be written twice. */
  void appendRecords(byte[] records) throws IOException {
    DurableDirectories.createDirectories(directory);
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      List<ExtentFile.Extent> extents = extentFile.readExtents();
      FileIdentity previous = findIdentity();
      long minLength =
          previous == null
              ? 0
              : extents.stream()
                  .filter(extent -> extent.isOfFile(previous.firstRecord()))
                  .mapToLong(ExtentFile.Extent::length)
                  .max()
                  .orElse(0);
      // The appended records would hide that the file was shortened. A rotation shortens no file.
      boolean isShortened =
          path.toFile().length() < minLength && Objects.equals(previous, findIdentity());
      long length = tryAppend(isShortened ? prependDamageRecord(records) : records);
      FileIdentity file = length > 0 ? findIdentity() : null;
      // A file that was rotated meanwhile may have been archived without the records.
      if (file != null && file.equals(previous)) {
        if (!file.equals(syncedFile)) {
          DurableDirectories.syncDirectory(directory);
          syncedFile = file;
        }
        extentFile.recordLength(file.firstRecord(), length);
        return;
      }
    }
    throw new FileSystemException(
        path.toString(), null, "no complete append in attemptCount=" + MAX_ATTEMPT_COUNT);
  }

  private static byte[] prependDamageRecord(byte[] records) {
    return ByteBuffer.allocate(RECORD_BYTES + records.length)
        .putLong(IdLogReader.DAMAGE_KEY)
        .putLong(1)
        .put(records)
        .array();
  }

  /**
   * Returns the file's durable length, or 0 if it had to start the file, or to pad a record that a
   * failed write left.
   */
  private long tryAppend(byte[] records) throws IOException {
    try (FileChannel channel = FileChannel.open(path, OPTIONS, PrivateFiles.FILE_PERMISSIONS)) {
      if (channel.size() == 0) {
        // The first record identifies the file, so it has a random key.
        long nonce = new SecureRandom().nextLong();
        channel.write(
            ByteBuffer.allocate(RECORD_BYTES)
                .putLong(nonce)
                .putLong(IdLogFormat.NONCE_VALUE)
                .flip());
        return 0;
      }
      int paddingBytes = Math.floorMod(-channel.size(), RECORD_BYTES);
      ByteBuffer bytes =
          ByteBuffer.allocate(paddingBytes + records.length).put(paddingBytes, records);
      channel.write(bytes);
      long length = channel.size();
      channel.force(false);
      // Two processes may pad the same record, so only an append without padding counts.
      return paddingBytes == 0 && !bytes.hasRemaining() && channel.size() % RECORD_BYTES == 0
          ? length - length % RECORD_BYTES
          : 0;
    }
  }

  private @Nullable FileIdentity findIdentity() throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      return new FileIdentity(
          Files.readAttributes(path, BasicFileAttributes.class).fileKey(),
          ByteBuffer.wrap(input.readNBytes(RECORD_BYTES)));
    } catch (NoSuchFileException absent) {
      return null;
    }
  }
}
