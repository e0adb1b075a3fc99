package io.kestrel.client.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.DurableDirectories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The older records of an {@link IdLog}: a directory of {@link IdRun} files that processes share. A
 * merge deletes its inputs only once its output is durable, so a crash loses no record.
 */
final class IdArchive {
  private static final int MAX_LISTING_COUNT = 16;

  /** The name of a run with checksums has its record count. */
  private static final Pattern COUNTED_NAME = Pattern.compile(".+\\.(\\d{1,9})\\.run");

  private final Path directory;
  private final Executor mergeExecutor;

  IdArchive(Path directory, Executor mergeExecutor) {
    this.directory = directory;
    this.mergeExecutor = mergeExecutor;
  }

  /** Returns once {@code run} is durable. One process at a time may call it. */
  void addRun(IdRun run) throws IOException {
    DurableDirectories.createDirectories(directory);
    publishUnion(List.of(run), directory.resolve("add.tmp"));
    mergeExecutor.execute(this::mergeRuns);
  }

  /** Returns the file of each run. Together they hold every record added before the call. */
  Map<IdRun, Path> openRuns() throws IOException {
    if (Files.notExists(directory)) {
      return Map.of();
    }
    for (int listingCount = 1; ; listingCount++) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.run")) {
        Map<IdRun, Path> filesByRun = new HashMap<>();
        for (Path file : files) {
          filesByRun.put(openRun(file), file);
        }
        return filesByRun;
      } catch (NoSuchFileException deletedByMerge) {
        if (listingCount == MAX_LISTING_COUNT) {
          throw deletedByMerge;
        }
      }
    }
  }

  private static IdRun openRun(Path file) throws IOException {
    Matcher name = COUNTED_NAME.matcher(String.valueOf(file.getFileName()));
    return name.matches()
        ? IdRun.openFile(file, Integer.parseInt(name.group(1)))
        : IdRun.openFileWithoutChecksums(file);
  }

  private void mergeRuns() {
    try (FileChannel lockFile =
        FileChannel.open(
            directory.resolve("merge.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() == null) {
        return;
      }
      while (true) {
        Map<IdRun, Path> filesByRun = openRuns();
        List<IdRun> inputs = IdRun.selectMergeInputs(filesByRun.keySet());
        if (inputs.isEmpty()) {
          return;
        }
        publishUnion(inputs, directory.resolve("merge.tmp"));
        for (IdRun input : inputs) {
          Files.delete(requireNonNull(filesByRun.get(input)));
        }
      }
    } catch (IOException mergeFailure) {
      // The inputs are intact, and the next addRun repeats the merge.
    }
  }

  private void publishUnion(List<IdRun> inputs, Path temporaryFile) throws IOException {
    try {
      int recordCount = IdRun.writeUnion(inputs, temporaryFile);
      try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
      Files.move(
          temporaryFile,
          directory.resolve(UUID.randomUUID() + "." + recordCount + ".run"),
          StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    DurableDirectories.syncDirectory(directory);
  }
}
