package io.kestrel.client.state;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The lock of the processes that share a state file. A paused process can hold it for any time. */
final class StateLock {
  /** A JVM may hold only one lock on a file, so its threads take this monitor first. */
  private static final Object PROCESS_LOCK = new Object();

  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  interface Task {
    void run() throws IOException;
  }

  private final Path path;

  StateLock(Path path) {
    this.path = path;
  }

  /** Runs {@code task} under the lock, or throws {@link LockTimeoutException}. */
  void runTask(Task task) throws IOException {
    long startNanos = System.nanoTime();
    while (!tryRunTask(task)) {
      if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
        throw new LockTimeoutException(path);
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /** Runs {@code task} under the lock, and returns true, unless another process holds it. */
  boolean tryRunTask(Task task) throws IOException {
    synchronized (PROCESS_LOCK) {
      try (FileChannel channel =
          FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        if (channel.tryLock() == null) {
          return false;
        }
        task.run();
        return true;
      }
    }
  }
}
