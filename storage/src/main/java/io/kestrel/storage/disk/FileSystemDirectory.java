package io.kestrel.storage.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the real file system. What it creates is accessible to its owner only. */
public record FileSystemDirectory(Path path) implements Directory {

  /** Returns the directory at {@code path}, creating it durably if it is absent. */
  public static FileSystemDirectory create(Path path) {
    FileOperation.run(
        "create",
        path,
        () -> DurableDirectories.createDirectories(path, PrivateFiles.DIRECTORY_PERMISSIONS));
    return new FileSystemDirectory(path);
  }

  @Override
  public FileSystemDirectory openSubdirectory(String name) {
    FileSystemDirectory subdirectory = create(path.resolve(name));
    // A killed process may have created it without the sync.
    sync();
    return subdirectory;
  }

  @Override
  public DiskFile openForWriting(String name) {
    Path file = path.resolve(name);
    FileChannel channel =
        FileOperation.call(
            "open",
            file,
            () ->
                FileChannel.open(file, Set.of(CREATE, READ, WRITE), PrivateFiles.FILE_PERMISSIONS));
    return new ChannelFile(file, channel);
  }

  @Override
  public @Nullable DiskFile openForReading(String name) {
    Path file = path.resolve(name);
    return FileOperation.<@Nullable DiskFile>call("open", file, () -> openIfPresent(file));
  }

  @Override
  public List<String> listFiles(String suffix) {
    return FileOperation.call(
        "list",
        path,
        () -> {
          try (Stream<Path> files = Files.list(path)) {
            return files
                .map(file -> String.valueOf(file.getFileName()))
                .filter(name -> name.endsWith(suffix))
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public void rename(String oldName, String newName) {
    Path file = path.resolve(oldName);
    FileOperation.run("rename", file, () -> Files.move(file, path.resolve(newName), ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    Path file = path.resolve(name);
    FileOperation.run("delete", file, () -> Files.deleteIfExists(file));
  }

  @Override
  public void sync() {
    FileOperation.run("sync", path, () -> DurableDirectories.syncDirectory(path));
  }

  @Override
  public void evictFromCache(String name) {
    PageCache.evictFile(path.resolve(name));
  }

  /** Skips a subdirectory, such as the {@code lost+found} of a mount point. */
  @Override
  public void reloadFromDisk(String name) {
    if (Files.isRegularFile(path.resolve(name))) {
      Directory.super.reloadFromDisk(name);
    }
  }

  private static @Nullable DiskFile openIfPresent(Path file) throws IOException {
    try {
      return new ChannelFile(file, FileChannel.open(file, READ));
    } catch (NoSuchFileException _) {
      return null;
    }
  }
}
