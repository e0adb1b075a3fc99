package io.kestrel.protocol.crypto;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 from the JDK, whose intrinsic avoids a native call per message. */
public final class Sha256 {
  private static final ThreadLocal<MessageDigest> THREAD_DIGEST =
      ThreadLocal.withInitial(Sha256::createDigest);

  private Sha256() {}

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the Java platform lacks SHA-256", exception);
    }
  }

  /** Writes the hash to {@code output} at {@code offset}, and resets {@code digest}. */
  public static void finishDigest(MessageDigest digest, byte[] output, int offset) {
    try {
      digest.digest(output, offset, Hash.SIZE);
    } catch (DigestException exception) {
      throw new IllegalArgumentException(
          "offset=" + offset + " leaves no room for a hash", exception);
    }
  }

  /** Returns the calling thread's digest, reset. Complete one hash before starting another. */
  public static MessageDigest getThreadDigest() {
    MessageDigest digest = THREAD_DIGEST.get();
    digest.reset();
    return digest;
  }
}
