package io.kestrel.paymentfiles;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.Retries;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serializes the runs of one file that share a lock file, so that one reports a row as settled and
 * the others as already settled. No payment depends on this lock.
 */
final class RunLock implements Closeable {
  private static final long OFFSET_MASK = (1L << 48) - 1;

  private final Path lockFile;
  private final long lockOffset;
  private @Nullable FileChannel channel;

  RunLock(Path stateFile, long fileHash) {
    this.lockFile = Path.of(stateFile + ".runs");
    this.lockOffset = fileHash & OFFSET_MASK;
  }

  /** Returns the lock of all of this user's runs on this machine, whatever their state file. */
  static RunLock createForMachine(Hash networkId, int bankId, long fileHash) {
    String name =
        "kestrel-%x".formatted(TransferIds.computeHash("user", System.getProperty("user.name")));
    return new RunLock(
        Path.of(System.getProperty("java.io.tmpdir"), name),
        TransferIds.computeHash("run", networkId + "," + bankId + "," + fileHash));
  }

  /** Takes the lock, or returns false after {@code timeout}, since its holder may be paused. */
  boolean waitForOtherRun(Duration timeout, OutputOptions output) throws InterruptedException {
    if (acquireLock()) {
      return true;
    }
    output.printProgress("Waiting for another run of this file.");
    if (!Retries.repeatWhile(this::acquireLock, isAcquired -> !isAcquired, timeout)) {
      output.printProgress(
          "warning: the other run did not end within --timeout; nothing is paid twice, but both"
              + " runs may report a row as settled");
      return false;
    }
    return true;
  }

  /** Returns false only if another run holds the byte at {@code lockOffset}. */
  private boolean acquireLock() {
    try {
      if (channel == null) {
        // With READ, a named pipe in the shared temporary directory cannot block this call.
        channel =
            FileChannel.open(
                lockFile,
                Set.of(
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    LinkOption.NOFOLLOW_LINKS),
                PrivateFiles.FILE_PERMISSIONS);
      }
      return channel.tryLock(lockOffset, 1, /* shared= */ false) != null;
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
