package io.kestrel.client.pkcs11;

import static io.kestrel.client.pkcs11.HsmException.createConfigurationError;
import static io.kestrel.client.pkcs11.HsmException.createTokenError;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_CRYPTOKI_ALREADY_INITIALIZED;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKU_USER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.PKCS11Module;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.Slot;
import org.xipki.pkcs11.wrapper.StaticLogger;
import org.xipki.pkcs11.wrapper.Token;
import org.xipki.pkcs11.wrapper.TokenInfo;

/** A vendor's PKCS#11 library. Its state is global to the process, so signers share an instance. */
final class TokenLibrary {
  private static final Map<Path, TokenLibrary> LIBRARIES = new HashMap<>();

  static {
    StaticLogger.setLogger(new WrapperLogger());
  }

  private final PKCS11Module module;
  private final PinGuard pinGuard = new PinGuard();

  /** {@code C_Finalize} must not overlap any other call, so it takes the write lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private boolean isInitialized;
  private boolean ownsInitialization;
  private long generation;

  private TokenLibrary(PKCS11Module module) {
    this.module = module;
  }

  static synchronized TokenLibrary loadLibrary(Pkcs11Uri uri) {
    try {
      Path path = Path.of(uri.getModulePath()).toRealPath();
      TokenLibrary library = LIBRARIES.get(path);
      if (library == null) {
        library = new TokenLibrary(PKCS11Module.getInstance(path.toString()));
        LIBRARIES.put(path, library);
      }
      return library;
    } catch (IOException | IllegalArgumentException exception) {
      // The message of the wrapper's IOException can contain arbitrary bytes.
      throw createConfigurationError(
          uri,
          "cannot load module-path=%s, expected a PKCS#11 library for this platform; check it with ldd"
              .formatted(uri.getModulePath()));
    } catch (UnsatisfiedLinkError error) {
      throw createConfigurationError(
          uri, "cannot load the JNI wrapper, which needs an executable java.io.tmpdir: " + error);
    }
  }

  /** Returns the lock that a thread holds during every call but {@link #resetLibrary}. */
  Lock getCallLock() {
    return lock.readLock();
  }

  /** Returns a value that changes when all handles become invalid. The library reuses handles. */
  long getGeneration() {
    return generation;
  }

  /** Opens an authenticated session with the one token that {@code uri} matches. */
  Session openSession(Pkcs11Uri uri, PinSource pinSource, boolean isWritable)
      throws PKCS11Exception {
    initializeLibrary(uri);
    Token token = findToken(uri);
    TokenInfo info = token.getTokenInfo();
    Session session = token.openSession(isWritable);
    try {
      pinGuard.authenticateUser(
          uri,
          info.getSerialNumber() + info.getLabel(),
          info.getFlags(),
          pinSource,
          pin -> session.login(CKU_USER, pin));
      return session;
    } catch (PKCS11Exception | RuntimeException exception) {
      closeSession(session);
      throw exception;
    }
  }

  static void closeSession(Session session) {
    try {
      session.closeSession();
    } catch (PKCS11Exception ignored) {
      // The removal of a token has already closed its sessions.
    }
  }

  private Token findToken(Pkcs11Uri uri) throws PKCS11Exception {
    List<Token> matches = new ArrayList<>();
    List<String> descriptions = new ArrayList<>();
    for (Slot slot : module.getSlotList(/* tokenPresent= */ true)) {
      try {
        Token token = slot.getToken();
        TokenInfo info = token.getTokenInfo();
        if (!info.isTokenInitialized()) {
          continue;
        }
        descriptions.add(info.getLabel().strip());
        if (uri.matchesAttribute("token", info.getLabel())
            && uri.matchesAttribute("manufacturer", info.getManufacturerID())
            && uri.matchesAttribute("model", info.getModel())
            && uri.matchesAttribute("serial", info.getSerialNumber())
            && uri.matchesAttribute("slot-id", Long.toString(slot.getSlotID()))) {
          matches.add(token);
        }
      } catch (PKCS11Exception exception) {
        descriptions.add("slot-id=%d: %s".formatted(slot.getSlotID(), exception.getErrorName()));
      }
    }
    if (matches.isEmpty()) {
      throw createTokenError(uri, "the token is not present; present tokens=" + descriptions);
    }
    if (matches.size() > 1) {
      // Trying the PIN on each would count as a failed login on the others.
      throw HsmException.createMatchError(
          uri, "%d tokens match, expected 1; add token= or serial=".formatted(matches.size()));
    }
    return matches.get(0);
  }

  private synchronized void initializeLibrary(Pkcs11Uri uri) {
    if (isInitialized) {
      return;
    }
    try {
      module.initialize();
      ownsInitialization = true;
    } catch (PKCS11Exception exception) {
      if (exception.getErrorCode() != CKR_CRYPTOKI_ALREADY_INITIALIZED) {
        throw createTokenError(
            uri,
            "C_Initialize failed with %s: the token is not present, or its library is misconfigured"
                .formatted(exception.getErrorName()));
      }
    }
    isInitialized = true;
  }

  /**
   * Makes the next session initialize the library again: some libraries detect a returned token
   * only then. A library that other code of the process has initialized is not finalized.
   */
  void resetLibrary() {
    lock.writeLock().lock();
    try {
      isInitialized = false;
      if (ownsInitialization) {
        ownsInitialization = false;
        generation++;
        module.finalize(null);
      }
    } catch (PKCS11Exception ignored) {
      // The next initialization reports a persistent failure.
    } finally {
      lock.writeLock().unlock();
    }
  }
}
