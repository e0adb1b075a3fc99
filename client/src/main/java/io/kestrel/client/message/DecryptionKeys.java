package io.kestrel.client.message;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.directory.EncryptionKey;
import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.jspecify.annotations.Nullable;

/**
 * A directory with the private parts of a bank's current and earlier encryption keys, in files
 * named {@code *.key}. A file that is added takes effect within a second. Thread-safe.
 */
public final class DecryptionKeys {
  private static final System.Logger LOGGER = System.getLogger(DecryptionKeys.class.getName());
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path directory;
  private final Map<ByteBuffer, AsymmetricCipherKeyPair> keyPairsByPublicKey =
      new ConcurrentHashMap<>();

  /** Guarded by this. */
  private long nextScanNanos = System.nanoTime();

  public DecryptionKeys(Path directory) {
    this.directory = directory;
  }

  /** Returns the directory in which the commands keep the keys of {@code profileFile}. */
  public static DecryptionKeys createForProfile(Path profileFile) {
    return new DecryptionKeys(Path.of(profileFile + ".encryption-keys"));
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the public key that belongs to the content of a key file. */
  public static EncryptionKey deriveEncryptionKey(int number, PrivateKey seed) {
    return EncryptionKey.create(number, Envelopes.encodePublicKey(Envelopes.deriveKeyPair(seed)));
  }

  /** Creates the file of the key {@code number}, which must not exist. */
  public Path writeKey(int number, PrivateKey seed) throws IOException {
    Files.createDirectories(directory, PrivateFiles.DIRECTORY_PERMISSIONS);
    DurableDirectories.syncDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
    KeyFiles.writePrivateKey(getFile(number), seed);
    return getFile(number);
  }

  /** Returns a number above {@code listedNumber} and above that of every file. */
  public int selectNextNumber(int listedNumber) throws IOException {
    return 1
        + listFiles().stream()
            .map(file -> String.valueOf(file.getFileName()).replace(".key", ""))
            .filter(name -> name.matches("[0-9]{1,9}"))
            .mapToInt(Integer::parseInt)
            .reduce(listedNumber, Math::max);
  }

  private Path getFile(int number) {
    return directory.resolve(number + ".key");
  }

  public boolean containsKey(EncryptionKey key) {
    return findKeyPair(key.toPublicKeyBytes()) != null;
  }

  @Nullable AsymmetricCipherKeyPair findKeyPair(byte[] publicKey) {
    ByteBuffer name = ByteBuffer.wrap(publicKey);
    if (!keyPairsByPublicKey.containsKey(name)) {
      scanDirectory();
    }
    return keyPairsByPublicKey.get(name);
  }

  private synchronized void scanDirectory() {
    if (System.nanoTime() - nextScanNanos < 0) {
      return;
    }
    nextScanNanos = System.nanoTime() + SCAN_INTERVAL_NANOS;
    try {
      listFiles().forEach(this::loadKey);
    } catch (IOException exception) {
      LOGGER.log(System.Logger.Level.WARNING, "cannot list the encryption keys: " + exception);
    }
  }

  private void loadKey(Path file) {
    try {
      AsymmetricCipherKeyPair keyPair = Envelopes.deriveKeyPair(KeyFiles.readPrivateKey(file));
      keyPairsByPublicKey.put(ByteBuffer.wrap(Envelopes.encodePublicKey(keyPair)), keyPair);
    } catch (IOException exception) {
      LOGGER.log(System.Logger.Level.WARNING, "cannot read an encryption key: " + exception);
    }
  }

  private List<Path> listFiles() throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".key")).toList();
    }
  }
}
