package io.kestrel.testkit.disk;

import io.kestrel.storage.disk.Directory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica's disk in memory. It outlives the replica: to simulate a crash, drop the storage and
 * its queued tasks, optionally call {@link #losePower}, and open the storage again. Deterministic;
 * not thread-safe.
 */
public final class SimulatedDisk {
  private static final String FULL_DISK_MESSAGE = "No space left on device (simulated)";

  private final NavigableMap<String, SimulatedDirectory> directoriesByPath = new TreeMap<>();
  private final Set<String> corruptedPaths = new HashSet<>();
  private boolean isFull;
  private boolean isPoolFull;
  private long remainingChangeCount = Long.MAX_VALUE;

  public Directory getRoot() {
    return getDirectory("");
  }

  /** Drops or tears a random part of what was not synced, and ends a scheduled failure. */
  public void losePower(RandomGenerator random) {
    directoriesByPath.values().forEach(directory -> directory.losePower(random));
    cancelFailure();
  }

  /** While the disk is full, creating or extending a file fails. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** While the thin pool under the disk is full, writes succeed, and the sync of each fails. */
  public void setPoolFull(boolean isPoolFull) {
    this.isPoolFull = isPoolFull;
  }

  /** Fails every write, sync, rename and deletion after the next {@code changeCount}. */
  public void scheduleFailure(long changeCount) {
    remainingChangeCount = changeCount;
  }

  public void cancelFailure() {
    remainingChangeCount = Long.MAX_VALUE;
  }

  /** Returns the paths of all files in ascending order, such as {@code log/0001.log}. */
  public List<String> listPaths() {
    List<String> paths = new ArrayList<>();
    directoriesByPath.forEach(
        (path, directory) -> directory.getFiles().keySet().forEach(name -> paths.add(path + name)));
    return paths;
  }

  public int getFileSize(String path) {
    return getContent(path).getSize();
  }

  public void flipBit(String path, int offset, int bitIndex) {
    corruptedPaths.add(path);
    getContent(path).flipBit(offset, bitIndex);
  }

  /** Flips a bit, and returns a test of whether {@code path} still names the damaged file. */
  public BooleanSupplier damageFile(String path, int offset) {
    flipBit(path, offset, 0);
    FileContent damaged = getContent(path);
    return () -> listPaths().contains(path) && getContent(path).equals(damaged);
  }

  /** Fails every read and every partial write of the sector that includes {@code offset}. */
  public void makeUnreadable(String path, int offset) {
    corruptedPaths.add(path);
    getContent(path).makeUnreadable(offset);
  }

  /** Returns whether a bit has ever been flipped on this disk. */
  public boolean isCorrupted() {
    return !corruptedPaths.isEmpty();
  }

  /** Returns the number of files under {@code directoryPath} in which a bit has been flipped. */
  public long countCorruptedFiles(String directoryPath) {
    return corruptedPaths.stream().filter(path -> path.startsWith(directoryPath + "/")).count();
  }

  /**
   * Flips one bit of a random file or makes its sector unreadable, and returns the path; null if no
   * file has content.
   */
  public @Nullable String corruptRandomByte(RandomGenerator random) {
    List<String> paths = listPaths().stream().filter(path -> getFileSize(path) > 0).toList();
    if (paths.isEmpty()) {
      return null;
    }
    String path = paths.get(random.nextInt(paths.size()));
    int offset = random.nextInt(getFileSize(path));
    int bitIndex = random.nextInt(2 * Byte.SIZE);
    if (bitIndex < Byte.SIZE) {
      flipBit(path, offset, bitIndex);
    } else {
      makeUnreadable(path, offset);
    }
    return path;
  }

  /** Returns an independent disk with the current content, such as a backup to restore later. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk();
    copy.corruptedPaths.addAll(corruptedPaths);
    directoriesByPath.forEach(
        (path, directory) -> copy.getDirectory(path).copyFilesFrom(directory));
    return copy;
  }

  SimulatedDirectory getDirectory(String path) {
    return directoriesByPath.computeIfAbsent(path, _ -> new SimulatedDirectory(this, path));
  }

  void beginChange() {
    if (remainingChangeCount == 0) {
      throw new UncheckedIOException(new IOException("Input/output error (simulated)"));
    }
    remainingChangeCount--;
  }

  public static boolean isCausedByFullDisk(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null
        ? FULL_DISK_MESSAGE.equals(failure.getMessage())
        : isCausedByFullDisk(cause);
  }

  void requireFreeSpace() {
    if (isFull) {
      throw new UncheckedIOException(new IOException(FULL_DISK_MESSAGE));
    }
  }

  void requireFreePoolSpace() {
    if (isPoolFull) {
      throw new UncheckedIOException(new IOException(FULL_DISK_MESSAGE));
    }
  }

  private FileContent getContent(String path) {
    int nameIndex = path.lastIndexOf('/') + 1;
    return Objects.requireNonNull(
        getDirectory(path.substring(0, nameIndex)).getFiles().get(path.substring(nameIndex)), path);
  }
}
