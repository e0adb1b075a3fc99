package io.kestrel.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyFilesTest {
  private static final PrivateKey KEY = PrivateKey.generate(new Random(1));

  @TempDir Path directory;

  @Test
  void writesPrivateFileAndNeverReplacesIt() throws IOException {
    Path file = directory.resolve("identity.key");
    KeyFiles.writePrivateKey(file, KEY);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> KeyFiles.writePrivateKey(file, PrivateKey.generate(new Random(2))))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(KeyFiles.readPrivateKey(file)).isEqualTo(KEY);
  }

  @Test
  void refusesFileThatOthersCanRead() throws IOException {
    Path file = directory.resolve("identity.key");
    KeyFiles.writePrivateKey(file, KEY);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));

    assertThatThrownBy(() -> KeyFiles.readPrivateKey(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void acceptsGroupReadOnlyIfRootOwnsTheFile() throws IOException {
    Path file = directory.resolve("identity.key");
    KeyFiles.writePrivateKey(file, KEY);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      assertThat(KeyFiles.readPrivateKey(file)).isEqualTo(KEY);
      Files.setAttribute(file, "unix:uid", 12345);
    }

    assertThatThrownBy(() -> KeyFiles.readPrivateKey(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void readsKeyThatTheJdkGenerated() throws IOException, GeneralSecurityException {
    var keyPair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    Path file = writeFile(formatPem(keyPair.getPrivate().getEncoded()));

    PublicKey publicKey = Ed25519.INSTANCE.derivePublicKey(KeyFiles.readPrivateKey(file));

    assertThat(keyPair.getPublic().getEncoded()).endsWith(publicKey.toBytes());
  }

  @ParameterizedTest
  @MethodSource
  void refusesOtherContent(String content) throws IOException {
    Path file = writeFile(content);

    assertThatThrownBy(() -> KeyFiles.readPrivateKey(file))
        .isInstanceOf(FileSystemException.class)
        .hasMessageContaining("not an unencrypted Ed25519 private key");
  }

  static List<String> refusesOtherContent() throws GeneralSecurityException {
    byte[] otherAlgorithm =
        KeyPairGenerator.getInstance("X25519").generateKeyPair().getPrivate().getEncoded();
    return List.of(
        "",
        "-----BEGIN PRIVATE KEY-----\n",
        formatPem(new byte[] {0x30, 0}),
        formatPem(otherAlgorithm));
  }

  private static String formatPem(byte[] der) {
    return "-----BEGIN PRIVATE KEY-----\n"
        + Base64.getEncoder().encodeToString(der)
        + "\n-----END PRIVATE KEY-----\n";
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "private", ".key"), content);
  }
}
