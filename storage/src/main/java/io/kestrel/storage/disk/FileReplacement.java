package io.kestrel.storage.disk;

import java.util.function.Consumer;

/** Replaces a whole file, so that a crash leaves either its old or its new content. */
public final class FileReplacement {
  private FileReplacement() {}

  /** Has {@code writer} fill an empty {@code temporaryName}, which durably becomes {@code name}. */
  public static void replaceFile(
      Directory directory, String name, String temporaryName, Consumer<DiskFile> writer) {
    directory.delete(temporaryName);
    try (DiskFile file = directory.openForWriting(temporaryName)) {
      writer.accept(file);
      file.sync();
    }
    directory.rename(temporaryName, name);
    directory.sync();
  }
}
