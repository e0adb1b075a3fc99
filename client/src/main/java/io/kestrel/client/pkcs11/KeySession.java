package io.kestrel.client.pkcs11;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EDDSA;

import io.kestrel.protocol.crypto.PublicKey;
import org.jspecify.annotations.Nullable;
import org.xipki.pkcs11.wrapper.Mechanism;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.Session;

/** The session of one key, which is reopened after a failure. One thread owns it. */
final class KeySession {
  private interface TokenCall<T> {
    T callToken() throws PKCS11Exception;
  }

  private record Handles(Session session, long privateKeyHandle, long generation) {}

  private final Pkcs11Uri uri;
  private final PinSource pinSource;
  private final TokenLibrary library;
  private @Nullable Handles handles;
  private boolean hasOpenedKey;

  KeySession(Pkcs11Uri uri, PinSource pinSource) {
    this.uri = uri;
    this.pinSource = pinSource;
    this.library = TokenLibrary.loadLibrary(uri);
  }

  PublicKey generateKeyPair() throws PKCS11Exception {
    return callWithRecovery(
        () -> {
          Session session = library.openSession(uri, pinSource, /* isWritable= */ true);
          try {
            KeyObjects.generateKeyPair(session, uri);
            return KeyObjects.readPublicKey(session, uri, KeyObjects.findPrivateKey(session, uri));
          } finally {
            TokenLibrary.closeSession(session);
          }
        });
  }

  PublicKey readPublicKey() throws PKCS11Exception {
    return callWithRecovery(
        () -> {
          Handles current = ensureHandles();
          return KeyObjects.readPublicKey(current.session(), uri, current.privateKeyHandle());
        });
  }

  byte[] signMessage(byte[] message) throws PKCS11Exception {
    return callWithRecovery(
        () -> {
          Handles current = ensureHandles();
          return current
              .session()
              .signSingle(new Mechanism(CKM_EDDSA), current.privateKeyHandle(), message);
        });
  }

  /** Tries the open session, then a new session, then a reinitialized library. */
  private <T> T callWithRecovery(TokenCall<T> call) throws PKCS11Exception {
    if (handles != null) {
      try {
        return callOnce(call);
      } catch (PKCS11Exception | HsmException ignored) {
        // An HSM closes sessions when they are idle and when it restarts.
      }
    }
    try {
      return callOnce(call);
    } catch (PKCS11Exception | HsmException exception) {
      // A URI that has matched is right, but the library lists new objects only after a reset.
      if (exception instanceof HsmException failure
          && failure.isConfigurationError()
          && !(hasOpenedKey && failure.isMatchError())) {
        throw failure;
      }
    }
    library.resetLibrary();
    return callOnce(call);
  }

  private <T> T callOnce(TokenCall<T> call) throws PKCS11Exception {
    library.getCallLock().lock();
    try {
      return call.callToken();
    } catch (PKCS11Exception | RuntimeException exception) {
      closeSession();
      throw exception;
    } finally {
      library.getCallLock().unlock();
    }
  }

  private Handles ensureHandles() throws PKCS11Exception {
    if (handles == null || handles.generation() != library.getGeneration()) {
      handles = openHandles();
      hasOpenedKey = true;
    }
    return handles;
  }

  private Handles openHandles() throws PKCS11Exception {
    Session session = library.openSession(uri, pinSource, /* isWritable= */ false);
    try {
      return new Handles(session, KeyObjects.findPrivateKey(session, uri), library.getGeneration());
    } catch (PKCS11Exception | RuntimeException exception) {
      TokenLibrary.closeSession(session);
      throw exception;
    }
  }

  void closeSession() {
    library.getCallLock().lock();
    try {
      if (handles != null && handles.generation() == library.getGeneration()) {
        TokenLibrary.closeSession(handles.session());
      }
      handles = null;
    } finally {
      library.getCallLock().unlock();
    }
  }
}
