package io.kestrel.storage.index;

import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of local runs with damage. No look-up uses them. Each stays until the run is replaced,
 * because its intact partitions may be the last copies. Thread-safe; changes must not overlap.
 */
final class DamagedRuns {
  private static final String SUFFIX = ".damaged";
  private static final Pattern NAME =
      Pattern.compile("([0-8][0-9]{18})-([0-8][0-9]{18})\\.damaged");

  /** {@code manifest} is null if it is damaged too. */
  private record DamagedRun(PositionRange range, @Nullable RunManifest manifest) {}

  private final Directory directory;
  private final Map<String, DamagedRun> runsByName = new ConcurrentSkipListMap<>();

  DamagedRuns(Directory directory) {
    this.directory = directory;
    directory.listFiles(SUFFIX).forEach(this::loadFile);
  }

  /** Renames the file of a local run. The caller syncs the directory. */
  void addFile(String localName) {
    if (directory.listFiles(localName).contains(localName)) {
      String name = localName.replace(RunFileLayout.LOCAL_SUFFIX, SUFFIX);
      directory.rename(localName, name);
      loadFile(name);
    }
  }

  /** Deletes the files whose ranges meet {@code condition}. */
  void deleteFiles(Predicate<PositionRange> condition) {
    runsByName.forEach(
        (name, run) -> {
          if (condition.test(run.range())) {
            runsByName.remove(name);
            directory.delete(name);
          }
        });
  }

  List<PositionRange> listRanges() {
    return runsByName.values().stream().map(DamagedRun::range).toList();
  }

  @Nullable RunManifest findManifest(IdRun run) {
    DamagedRun damaged = runsByName.get(formatName(run));
    RunManifest manifest = damaged == null ? null : damaged.manifest();
    return manifest != null && manifest.getRun().equals(run) ? manifest : null;
  }

  /** Returns null if the run has no file here, or {@code read} meets its damage. */
  <T> @Nullable T readRun(RunManifest manifest, Function<RunReader, @Nullable T> read) {
    String name = formatName(manifest.getRun());
    try (DiskFile file = runsByName.containsKey(name) ? directory.openForReading(name) : null) {
      return file == null ? null : read.apply(new RunReader(manifest, file));
    } catch (VerificationException _) {
      return null;
    }
  }

  private void loadFile(String name) {
    Matcher matcher = NAME.matcher(name);
    try (DiskFile file = matcher.matches() ? directory.openForReading(name) : null) {
      if (file != null) {
        var range =
            new PositionRange(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
        runsByName.put(name, new DamagedRun(range, RunReader.readManifest(file)));
      }
    }
  }

  private static String formatName(IdRun run) {
    return RunFileLayout.formatName(PositionRange.fromRun(run), SUFFIX);
  }
}
