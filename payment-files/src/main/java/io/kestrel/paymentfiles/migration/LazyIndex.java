package io.kestrel.paymentfiles.migration;

import io.kestrel.command.CommandFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens a {@link LegacyIndex} for reading at its first use. Thread-safe. */
final class LazyIndex implements AutoCloseable {
  private final Path indexDirectory;
  private @Nullable LegacyIndex index;

  LazyIndex(Path indexDirectory) {
    this.indexDirectory = indexDirectory;
  }

  synchronized LegacyIndex getIndex() {
    if (index == null) {
      if (!Files.exists(indexDirectory)) {
        throw new CommandFailure(
            "this machine lacks the index of the bank's payments from before its migration, %s; run 'kestrel bank migrate' with this profile, and then submit again"
                .formatted(indexDirectory));
      }
      index = new LegacyIndex(indexDirectory, /* isWritable= */ false);
    }
    return index;
  }

  @Override
  public synchronized void close() {
    if (index != null) {
      index.close();
    }
  }
}
