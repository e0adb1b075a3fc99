package io.kestrel.client.state;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.DurableDirectories;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a connection may send transfers, without a write: its process locks one random byte of
 * an empty file. The kernel releases the lock however the process ends. Thread-safe.
 *
 * <p>The byte lies in a range that depends on the machine. Only one kernel makes the appends to an
 * {@link IdLog} atomic and visible at once, so one machine at a time may use the log.
 */
public final class SenderLock {
  private record ProcessLock(
      Path realPath, FileChannel channel, long position, Set<SenderLock> holders) {}

  /**
   * Closing any channel of a file releases all of the process's locks on it, so connections share
   * one. By real path, and guarded by itself.
   */
  private static final Map<Path, ProcessLock> PROCESS_LOCKS = new HashMap<>();

  private static final long MACHINE_RANGE_BYTES = 1L << 20;

  /** Ends the ranges of all machines. A lock beyond it names no machine. */
  private static final long RANGES_END = MACHINE_RANGE_BYTES << 24;

  /** Containers share their kernel's ID. */
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private final long rangeStart;
  private final Path path;
  private final Path directory;
  private volatile @Nullable ProcessLock heldLock;
  private boolean isClosed;

  SenderLock(Path path) {
    this(path, hashBootId());
  }

  SenderLock(Path path, int machineHash) {
    this.rangeStart = Math.floorMod(machineHash * MACHINE_RANGE_BYTES, RANGES_END);
    this.path = path;
    this.directory = requireNonNull(path.getParent());
  }

  /** On a system other than Linux, the host name identifies the machine. */
  static int hashBootId() {
    try {
      return Files.readString(BOOT_ID_FILE).hashCode();
    } catch (IOException absent) {
      return hashHostName();
    }
  }

  private static int hashHostName() {
    try {
      return InetAddress.getLocalHost().getHostName().hashCode();
    } catch (UnknownHostException unresolved) {
      // The message starts with the host name.
      return String.valueOf(unresolved.getMessage()).split(":", -1)[0].hashCode();
    }
  }

  /** Does nothing if the lock is held or closed. */
  public void acquireLock() throws IOException {
    if (heldLock != null) {
      return;
    }
    DurableDirectories.createDirectories(directory);
    synchronized (PROCESS_LOCKS) {
      if (!isClosed) {
        Path realPath = resolveRealPath();
        ProcessLock lock = PROCESS_LOCKS.get(realPath);
        if (lock == null) {
          lock = lockRandomByte(realPath);
          PROCESS_LOCKS.put(realPath, lock);
        }
        lock.holders().add(this);
        heldLock = lock;
      }
    }
  }

  private Path resolveRealPath() throws IOException {
    return directory.toRealPath().resolve(path.getFileName());
  }

  private ProcessLock lockRandomByte(Path realPath) throws IOException {
    long position = rangeStart + new SecureRandom().nextLong(MACHINE_RANGE_BYTES);
    FileChannel channel = FileChannel.open(realPath, CREATE, READ, WRITE);
    try {
      if (channel.tryLock(position, 1, /* shared= */ false) == null) {
        throw new LockTimeoutException(realPath);
      }
      requireSingleMachine(channel);
      return new ProcessLock(realPath, channel, position, new HashSet<>());
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }

  /** Throws if a process of another machine holds the lock. */
  void requireSingleMachine() throws IOException {
    synchronized (PROCESS_LOCKS) {
      // A lock of this process keeps the other machines out.
      if (Files.isRegularFile(path) && !PROCESS_LOCKS.containsKey(resolveRealPath())) {
        try (FileChannel channel = FileChannel.open(path)) {
          requireSingleMachine(channel);
        }
      }
    }
  }

  private void requireSingleMachine(FileChannel channel) throws IOException {
    if (isRangeLocked(channel, 0, rangeStart)
        || isRangeLocked(channel, rangeStart + MACHINE_RANGE_BYTES, RANGES_END)) {
      throw new FileSystemException(
          path.toString(),
          null,
          "a process of another machine uses this state file, expected one state file per machine");
    }
  }

  /** Returns false only if no other connection of any process holds the lock. */
  public boolean mayHaveOtherHolders() {
    if (Files.notExists(path)) {
      return heldLock != null;
    }
    synchronized (PROCESS_LOCKS) {
      try {
        ProcessLock lock = PROCESS_LOCKS.get(resolveRealPath());
        if (lock == null) {
          try (FileChannel channel = FileChannel.open(path)) {
            return isRangeLocked(channel, 0, Long.MAX_VALUE);
          }
        }
        return !lock.holders().equals(Set.of(this))
            || isRangeLocked(lock.channel(), 0, lock.position())
            || isRangeLocked(lock.channel(), lock.position() + 1, Long.MAX_VALUE);
      } catch (IOException | OverlappingFileLockException exception) {
        return true;
      }
    }
  }

  private static boolean isRangeLocked(FileChannel channel, long start, long end)
      throws IOException {
    if (start == end) {
      // A lock of size 0 would extend to the end of the file.
      return false;
    }
    try (FileLock probe = channel.tryLock(start, end - start, /* shared= */ true)) {
      return probe == null;
    }
  }

  /** Releases the lock for good. The connection must send nothing afterwards. */
  public void close() {
    synchronized (PROCESS_LOCKS) {
      isClosed = true;
      ProcessLock lock = heldLock;
      if (lock != null && lock.holders().remove(this) && lock.holders().isEmpty()) {
        PROCESS_LOCKS.remove(lock.realPath());
        try {
          lock.channel().close();
        } catch (IOException closeFailure) {
          // The file has no content, and a remaining lock only prevents refusals.
        }
      }
    }
  }
}
