package io.kestrel.cli.file;

import io.kestrel.cli.common.OutputOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets the runs of one file and one state file take turns. Concurrent runs send identical
 * transfers, so each would report them as settled by itself. No payment depends on this lock.
 */
final class RunLock implements Closeable {
  private final Path lockFile;
  private final long fileHash;
  private @Nullable FileChannel channel;

  RunLock(Path stateFile, long fileHash) {
    this.lockFile = Path.of(stateFile + ".runs");
    this.fileHash = fileHash;
  }

  /**
   * Takes the lock, or returns without it after {@code timeout}, since its holder may be paused.
   */
  void waitForOtherRun(Duration timeout, OutputOptions output) throws InterruptedException {
    if (acquireLock()) {
      return;
    }
    output.printProgress("Waiting for another run of this file.");
    if (!Retries.repeatWhile(this::acquireLock, isAcquired -> !isAcquired, timeout)) {
      output.printProgress(
          "warning: the other run has outlasted --timeout; nothing is paid twice, but both runs may"
              + " report a row as settled");
    }
  }

  /** Returns false only if another run holds the byte at the offset {@code fileHash}. */
  private boolean acquireLock() {
    try {
      if (channel == null) {
        channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      }
      return channel.tryLock(fileHash, 1, /* shared= */ false) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
