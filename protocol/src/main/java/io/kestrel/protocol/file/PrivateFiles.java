package io.kestrel.protocol.file;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;

/** Creates files that only their owner can access, for keys and for ledger data. */
public final class PrivateFiles {
  public static final FileAttribute<?> FILE_PERMISSIONS =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  public static final FileAttribute<?> DIRECTORY_PERMISSIONS =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private PrivateFiles() {}

  /** Opens {@code file} for writing. If that creates it, its mode is 0600. */
  public static OutputStream openOutputStream(Path file, StandardOpenOption... options)
      throws IOException {
    return Channels.newOutputStream(
        Files.newByteChannel(
            file, EnumSet.of(StandardOpenOption.WRITE, options), FILE_PERMISSIONS));
  }

  /** Creates {@code file} with mode 0600, or empties it and keeps the mode that its owner chose. */
  public static OutputStream createOrTruncate(Path file) throws IOException {
    return openOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING);
  }

  /** Writes a whole file, which {@link #createOrTruncate} opens. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    try (OutputStream output = createOrTruncate(file)) {
      output.write(content);
    }
  }
}
