package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A bearer token. It may move the bank's money, so its file is as private as a key file. */
final class AccessToken {
  private static final int GENERATED_BYTES = 32;
  private static final Pattern FORM = Pattern.compile("[A-Za-z0-9._~+/=-]{32,512}");
  private static final String SCHEME = "Bearer ";

  private final byte[] token;

  private AccessToken(String token) {
    this.token = token.getBytes(UTF_8);
  }

  static AccessToken readOrCreate(Path file) throws IOException {
    if (Files.notExists(file)) {
      createFile(file);
    }
    String text = KeyFiles.readSecret(file).strip();
    if (!FORM.matcher(text).matches()) {
      throw new InputException(
          "%s: expected one token of 32 to 512 Base64 characters; delete the file to get a new one"
              .formatted(file));
    }
    return new AccessToken(text);
  }

  /**
   * The file appears with its content, and of several gateways that start together one creates it.
   * A JVM may hold only one lock on a file, so its threads are serialized.
   */
  private static synchronized void createFile(Path file) throws IOException {
    byte[] bytes = new byte[GENERATED_BYTES];
    new SecureRandom().nextBytes(bytes);
    Path temporaryFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID());
    Path lockFile = file.resolveSibling(file.getFileName() + ".lock");
    try (FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
        FileLock _ = channel.lock()) {
      if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
        KeyFiles.writeSecret(temporaryFile, HexFormat.of().formatHex(bytes) + "\n");
        Files.move(temporaryFile, file);
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    // Whoever locks a later file of this name finds the token.
    Files.deleteIfExists(lockFile);
    DurableDirectories.syncDirectory(requireNonNull(file.toAbsolutePath().getParent()));
  }

  boolean hasSameValue(AccessToken other) {
    return MessageDigest.isEqual(token, other.token);
  }

  /** Compares in a time that depends only on the length of {@code authorizationHeader}. */
  boolean matchesHeader(@Nullable String authorizationHeader) {
    return authorizationHeader != null
        && authorizationHeader.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        && MessageDigest.isEqual(
            authorizationHeader.substring(SCHEME.length()).strip().getBytes(UTF_8), token);
  }
}
