package io.kestrel.client.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.DurableDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory with one empty file for each open append to an {@link IdLog} that may overwrite
 * another machine's. Its name starts with the append's claim of the {@link OwnerFile}. Not
 * thread-safe.
 */
final class AppendIntents {
  /** One kernel orders all appends to these file systems, so none of its own overwrites another. */
  private static final Set<String> LOCAL_TYPES =
      Set.of("btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs");

  private final Path directory;
  private final Set<String> localTypes;
  private @Nullable Boolean isLocal;

  AppendIntents(Path logPath) {
    this(logPath, LOCAL_TYPES);
  }

  AppendIntents(Path logPath, Set<String> localTypes) {
    this.directory = logPath.resolveSibling(logPath.getFileName() + ".intents");
    this.localTypes = localTypes;
  }

  /** Returns the file to delete after the append, or null on a local file system. */
  @Nullable Path createIntent(long claim) throws IOException {
    if (isLocal == null) {
      isLocal = hasLocalType();
    }
    if (isLocal) {
      return null;
    }
    DurableDirectories.createDirectories(directory);
    return Files.createFile(directory.resolve(formatPrefix(claim) + UUID.randomUUID()));
  }

  private boolean hasLocalType() {
    try {
      return localTypes.contains(Files.getFileStore(requireNonNull(directory.getParent())).type());
    } catch (IOException unknownMountPoint) {
      return false;
    }
  }

  /** If other claims than {@code claim} have intents, runs {@code recordLoss} and deletes them. */
  void removeOtherIntents(long claim, StateLock.Task recordLoss) throws IOException {
    List<Path> intents;
    try (Stream<Path> files = Files.list(directory)) {
      intents =
          files
              .filter(file -> !String.valueOf(file.getFileName()).startsWith(formatPrefix(claim)))
              .toList();
    } catch (NoSuchFileException absent) {
      return;
    }
    if (!intents.isEmpty()) {
      recordLoss.run();
    }
    for (Path intent : intents) {
      Files.deleteIfExists(intent);
    }
  }

  private static String formatPrefix(long claim) {
    return HexFormat.of().toHexDigits(claim) + "-";
  }
}
