package io.kestrel.client.state;

import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** Another process holds the lock of a {@link StateFile}. The save may be repeated at once. */
public final class LockTimeoutException extends FileSystemException {
  private static final long serialVersionUID = 1;

  LockTimeoutException(Path lockFile) {
    super(lockFile.toString(), null, "locked by another process; resume or end it if it is paused");
  }
}
