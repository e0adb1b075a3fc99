package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.io.File;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The files of a directory that a region's replicas share. A new file loses its write permission,
 * which is how a write-once file system is told to retain it.
 */
record DirectoryObjectStore(Path directory) implements ObjectStore {
  private static final Set<PosixFilePermission> READ_ONLY =
      PosixFilePermissions.fromString("r--r-----");
  private static final Set<PosixFilePermission> WRITABLE =
      PosixFilePermissions.fromString("rw-r-----");

  @Override
  public long getSize(String name) {
    try {
      return Files.size(resolveFile(name));
    } catch (NoSuchFileException _) {
      return ABSENT;
    } catch (IOException | UnsupportedOperationException exception) {
      throw createFailure(exception);
    }
  }

  @Override
  public byte @Nullable [] readRange(String name, long offset, int length) {
    try (FileChannel channel = FileChannel.open(resolveFile(name), LinkOption.NOFOLLOW_LINKS)) {
      return Channels.newInputStream(channel.position(offset)).readNBytes(length);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException | UnsupportedOperationException exception) {
      throw createFailure(exception);
    }
  }

  @Override
  public String createObject(String name, ByteRangeSource content) {
    Path file = directory.resolve(name);
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(WRITABLE))) {
      try {
        new SourceInputStream(content).transferTo(Channels.newOutputStream(channel));
        channel.force(true);
        DurableDirectories.syncDirectory(directory);
        Files.setPosixFilePermissions(file, READ_ONLY);
        if (!isReadOnly(file)) {
          throw new IOException("the file system ignores chmod, expected the mode r--r-----");
        }
      } catch (IOException exception) {
        Files.deleteIfExists(file);
        throw exception;
      }
    } catch (FileAlreadyExistsException _) {
      // An earlier attempt created it.
    } catch (IOException | UnsupportedOperationException exception) {
      throw createFailure(exception);
    }
    return "";
  }

  @Override
  public boolean isWriteOnce() {
    String name = "probe." + UUID.randomUUID();
    createObject(name, ByteRangeSource.wrap(new byte[1]));
    File probe = directory.resolve(name).toFile();
    boolean isReplaceable = probe.setWritable(true) && probe.canWrite();
    return !probe.delete() && !isReplaceable;
  }

  /** A lying uploader may have left a file unsynced, or writable and so not retained. */
  @Override
  public void requireDurable(String name) {
    try (FileChannel channel = FileChannel.open(resolveFile(name), LinkOption.NOFOLLOW_LINKS)) {
      channel.force(true);
      DurableDirectories.syncDirectory(directory);
      if (!isReadOnly(resolveFile(name))) {
        throw new VerificationException(
            "file=" + name + " has other permissions, expected r--r-----");
      }
    } catch (IOException | UnsupportedOperationException exception) {
      throw createFailure(exception);
    }
  }

  @Override
  public List<String> listNames(String prefix) {
    return new FileSystemDirectory(directory)
        .listFiles("").stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private static boolean isReadOnly(Path file) throws IOException {
    return READ_ONLY.containsAll(Files.getPosixFilePermissions(file));
  }

  /** A link's target would be outside the store, and opening a pipe would block. */
  private Path resolveFile(String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
        .isRegularFile()) {
      throw new NoSuchFileException(file.toString());
    }
    return file;
  }

  private ArchiveUnavailableException createFailure(Exception cause) {
    return new ArchiveUnavailableException("directory=" + directory + " failed: " + cause, cause);
  }
}
