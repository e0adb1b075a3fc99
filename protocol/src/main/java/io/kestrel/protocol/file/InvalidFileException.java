package io.kestrel.protocol.file;

import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** A readable file or directory with the wrong content. Unlike a disk error, a retry repeats it. */
public final class InvalidFileException extends FileSystemException {
  private static final long serialVersionUID = 1;

  public InvalidFileException(Path path, String reason) {
    super(path.toString(), null, reason);
  }
}
