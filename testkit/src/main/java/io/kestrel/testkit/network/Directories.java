package io.kestrel.testkit.network;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Operations on whole directory trees. */
public final class Directories {
  private Directories() {}

  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path path : listTree(root).reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Returns the total size of the files, which a running process may be changing. */
  public static long measureTreeBytes(Path root) {
    File[] children = root.toFile().listFiles();
    return children == null
        ? root.toFile().length()
        : Stream.of(children).mapToLong(child -> measureTreeBytes(child.toPath())).sum();
  }

  /**
   * Replaces {@code target}. A file that is hard-linked already is immutable, and is linked again.
   * Starts again if a file disappears, since a process finishes its system calls after SIGSTOP.
   */
  static void copyTree(Path source, Path target) throws IOException {
    while (true) {
      try {
        copyTreeOnce(source, target);
        return;
      } catch (NoSuchFileException | UncheckedIOException exception) {
        Throwable cause =
            exception instanceof UncheckedIOException ? exception.getCause() : exception;
        if (!(cause instanceof NoSuchFileException missing
            && Path.of(String.valueOf(missing.getFile())).startsWith(source)
            && Files.exists(source))) {
          throw exception;
        }
      }
    }
  }

  private static void copyTreeOnce(Path source, Path target) throws IOException {
    deleteTree(target);
    for (Path path : listTree(source)) {
      Path copy = target.resolve(source.relativize(path));
      if (Files.isRegularFile(path) && (int) Files.getAttribute(path, "unix:nlink") > 1) {
        Files.createLink(copy, path);
      } else {
        Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
