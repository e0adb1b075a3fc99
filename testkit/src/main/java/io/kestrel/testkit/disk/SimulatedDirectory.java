package io.kestrel.testkit.disk;

import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A directory of a {@link SimulatedDisk}. Its changes reach the disk in order, as in a journal. */
final class SimulatedDirectory implements Directory {
  private final SimulatedDisk disk;
  private final String path;
  private final NavigableMap<String, FileContent> visibleFiles = new TreeMap<>();
  private final NavigableMap<String, FileContent> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, FileContent>>> unsyncedChanges = new ArrayList<>();

  SimulatedDirectory(SimulatedDisk disk, String path) {
    this.disk = disk;
    this.path = path;
  }

  @Override
  public Directory openSubdirectory(String name) {
    return disk.getDirectory(path + name + "/");
  }

  @Override
  public DiskFile openForWriting(String name) {
    FileContent content = visibleFiles.get(name);
    if (content == null) {
      disk.requireFreeSpace();
      FileContent created = new FileContent();
      addChange(files -> files.put(name, created));
      content = created;
    }
    return new SimulatedFile(disk, content);
  }

  @Override
  public @Nullable DiskFile openForReading(String name) {
    FileContent content = visibleFiles.get(name);
    return content == null ? null : new SimulatedFile(disk, content);
  }

  @Override
  public List<String> listFiles(String suffix) {
    return visibleFiles.keySet().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  @Override
  public void rename(String oldName, String newName) {
    FileContent content = visibleFiles.get(oldName);
    if (content == null) {
      throw new UncheckedIOException(new NoSuchFileException(path + oldName));
    }
    addChange(
        files -> {
          files.remove(oldName);
          files.put(newName, content);
        });
  }

  @Override
  public void delete(String name) {
    addChange(files -> files.remove(name));
  }

  @Override
  public void sync() {
    disk.beginChange();
    persistChanges(unsyncedChanges.size());
  }

  @Override
  public void evictFromCache(String name) {
    FileContent content = visibleFiles.get(name);
    if (content != null) {
      content.evictFromCache();
    }
  }

  NavigableMap<String, FileContent> getFiles() {
    return Collections.unmodifiableNavigableMap(visibleFiles);
  }

  void losePower(RandomGenerator random) {
    persistChanges(random.nextInt(unsyncedChanges.size() + 1));
    visibleFiles.clear();
    visibleFiles.putAll(durableFiles);
    visibleFiles.values().forEach(content -> content.losePower(random));
  }

  void copyFilesFrom(SimulatedDirectory source) {
    source.visibleFiles.forEach((name, content) -> visibleFiles.put(name, content.copy()));
    durableFiles.putAll(visibleFiles);
  }

  private void addChange(Consumer<Map<String, FileContent>> change) {
    disk.beginChange();
    change.accept(visibleFiles);
    unsyncedChanges.add(change);
  }

  /** Persists the first {@code count} unsynced changes and forgets the others. */
  private void persistChanges(int count) {
    unsyncedChanges.subList(0, count).forEach(change -> change.accept(durableFiles));
    unsyncedChanges.clear();
  }
}
