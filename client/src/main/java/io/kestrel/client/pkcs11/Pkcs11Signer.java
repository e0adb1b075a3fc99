package io.kestrel.client.pkcs11;

import static io.kestrel.client.pkcs11.HsmException.createConfigurationError;
import static io.kestrel.client.pkcs11.HsmException.createTokenError;

import io.kestrel.client.Signer;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import java.nio.file.Path;
import java.time.Duration;

/**
 * An Ed25519 key in a PKCS#11 token. It is thread-safe and has one session; separate instances sign
 * in parallel. Failures are {@link HsmException}s, after which it reconnects by itself.
 */
public final class Pkcs11Signer implements Signer, AutoCloseable {
  private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(1);

  /** A connection's thread waits for each signature, and meanwhile delivers no receipts. */
  private static final Duration SIGN_TIMEOUT = Duration.ofSeconds(5);

  private final Pkcs11Uri uri;
  private final KeySession session;
  private final TokenExecutor executor;
  private final PublicKey publicKey;
  private long nextProbeNanos = System.nanoTime();
  private boolean isAvailable;

  private Pkcs11Signer(Pkcs11Uri uri, PinSource pinSource, boolean generatesKey) {
    this.uri = uri;
    session = new KeySession(uri, pinSource);
    executor = new TokenExecutor(uri, System::nanoTime);
    try {
      publicKey =
          executor.executeCall(
              generatesKey ? session::generateKeyPair : session::readPublicKey, OPEN_TIMEOUT);
    } catch (RuntimeException exception) {
      executor.shutDownAfter(session::closeSession);
      throw exception;
    }
  }

  /** Opens the key of an RFC 7512 URI, with the PIN in the file that its pin-source names. */
  public static Pkcs11Signer openKey(String uriText) {
    Pkcs11Uri uri = Pkcs11Uri.parse(uriText);
    Path pinFile = uri.findPinFile();
    if (pinFile == null) {
      throw createConfigurationError(uri, "no PIN; add pin-source=FILE, or pass a PinSource");
    }
    return openKey(uri, PinSource.fromFile(pinFile));
  }

  public static Pkcs11Signer openKey(Pkcs11Uri uri, PinSource pinSource) {
    return new Pkcs11Signer(uri, pinSource, /* generatesKey= */ false);
  }

  /** Generates a non-extractable key in the token and opens it. It never replaces a key. */
  public static Pkcs11Signer generateKey(Pkcs11Uri uri, PinSource pinSource) {
    return new Pkcs11Signer(uri, pinSource, /* generatesKey= */ true);
  }

  @Override
  public PublicKey getPublicKey() {
    return publicKey;
  }

  @Override
  public Signature sign(byte[] message) {
    return executor.executeCall(
        () -> verifySignature(message, session.signMessage(message)), SIGN_TIMEOUT);
  }

  /** After a reconnection, the URI may match another key, whose signatures replicas reject. */
  private Signature verifySignature(byte[] message, byte[] signatureBytes) {
    Signature signature = Signature.fromBytes(signatureBytes);
    if (!Ed25519.INSTANCE.verify(publicKey, message, signature)) {
      session.closeSession();
      throw createTokenError(uri, "the token's signature is invalid for public key=" + publicKey);
    }
    return signature;
  }

  /** Reads the public key from the token, at most once a second. */
  @Override
  public synchronized boolean isAvailable() {
    if (System.nanoTime() - nextProbeNanos >= 0) {
      try {
        isAvailable = executor.executeCall(session::readPublicKey, SIGN_TIMEOUT).equals(publicKey);
      } catch (HsmException exception) {
        isAvailable = false;
      }
      nextProbeNanos = System.nanoTime() + TokenExecutor.RETRY_INTERVAL.toNanos();
    }
    return isAvailable;
  }

  @Override
  public void close() {
    executor.shutDownAfter(session::closeSession);
  }
}
