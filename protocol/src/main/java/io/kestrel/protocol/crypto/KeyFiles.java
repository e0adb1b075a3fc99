package io.kestrel.protocol.crypto;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.file.InvalidFileException;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Private key files: PKCS#8 in PEM, as {@code openssl genpkey -algorithm ed25519} writes them. */
public final class KeyFiles {
  private static final String PEM_TYPE = "PRIVATE KEY";
  private static final int MAX_FILE_BYTES = 4096;

  private static final Set<PosixFilePermission> OWNER_ALL =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<PosixFilePermission> OWNER_AND_GROUP_READ =
      PosixFilePermissions.fromString("r--r-----");
  private static final int ROOT_USER_ID = 0;

  private KeyFiles() {}

  /** Creates {@code file} with mode 0600. It never replaces an existing file. */
  public static void writePrivateKey(Path file, PrivateKey privateKey) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(PEM_TYPE, Ed25519.encodePkcs8(privateKey)));
    }
    writeSecret(file, text.toString());
  }

  /**
   * Durably creates {@code file} with mode 0600 and ASCII {@code text}. It never replaces a file.
   */
  public static void writeSecret(Path file, String text) throws IOException {
    OutputStream output = PrivateFiles.openOutputStream(file, CREATE_NEW, SYNC);
    try (output) {
      output.write(text.getBytes(ISO_8859_1));
    } catch (IOException exception) {
      // An incomplete file would make the retry fail too.
      Files.deleteIfExists(file);
      throw exception;
    }
    DurableDirectories.syncDirectory(requireNonNull(file.toAbsolutePath().getParent()));
  }

  /**
   * Reads a key.
   *
   * @throws FileSystemException if the file is absent, accessible to other users, or not a key
   */
  public static PrivateKey readPrivateKey(Path file) throws IOException {
    String text = readSecret(file);
    try (PemReader reader = new PemReader(new StringReader(text))) {
      PemObject pem = reader.readPemObject();
      if (pem != null
          && pem.getType().equals(PEM_TYPE)
          && PrivateKeyFactory.createKey(pem.getContent())
              instanceof Ed25519PrivateKeyParameters key) {
        return PrivateKey.fromSeed(key.getEncoded());
      }
    } catch (IOException | RuntimeException exception) {
      // The ASN.1 parser reports malformed input with several unchecked exception types.
      throw (IOException) createFormatException(file).initCause(exception);
    }
    throw createFormatException(file);
  }

  /**
   * Reads the start of a file that only its owner may access, or of a read-only file that root has
   * shared with one group, as a container's mounted secret is.
   */
  public static String readSecret(Path file) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    boolean isSharedByRoot =
        OWNER_AND_GROUP_READ.containsAll(permissions)
            && Files.getAttribute(file, "unix:uid").equals(ROOT_USER_ID);
    if (!OWNER_ALL.containsAll(permissions) && !isSharedByRoot) {
      throw new AccessDeniedException(
          file.toString(),
          null,
          "file permissions=%s, expected access by the owner only; run chmod 600 %s, or mount it with mode 0440"
              .formatted(PosixFilePermissions.toString(permissions), file));
    }
    try (InputStream input = Files.newInputStream(file)) {
      return new String(input.readNBytes(MAX_FILE_BYTES), ISO_8859_1);
    }
  }

  private static FileSystemException createFormatException(Path file) {
    return new InvalidFileException(
        file,
        "not an unencrypted Ed25519 private key in PKCS#8 PEM; create one with kestrel keygen");
  }
}
