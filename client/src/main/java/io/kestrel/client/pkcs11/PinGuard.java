package io.kestrel.client.pkcs11;

import static io.kestrel.client.pkcs11.HsmException.createConfigurationError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKF_USER_PIN_FINAL_TRY;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKF_USER_PIN_LOCKED;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_EXPIRED;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_INCORRECT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_INVALID;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_LEN_RANGE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_USER_ALREADY_LOGGED_IN;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.xipki.pkcs11.wrapper.PKCS11Exception;

/** Prevents a lock-out: it repeats no rejected PIN, and never uses a token's final attempt. */
final class PinGuard {
  /** Calls {@code C_Login}. */
  interface LoginCall {
    void submitPin(char[] pin) throws PKCS11Exception;
  }

  private static final Set<Long> REJECTION_CODES =
      Set.of(CKR_PIN_INCORRECT, CKR_PIN_INVALID, CKR_PIN_LEN_RANGE, CKR_PIN_EXPIRED);

  /** Error names, by the digest of a token's identifier and a PIN. */
  private final Map<Hash, String> rejections = new HashMap<>();

  synchronized void authenticateUser(
      Pkcs11Uri uri, String tokenId, long tokenFlags, PinSource pinSource, LoginCall login)
      throws PKCS11Exception {
    if ((tokenFlags & CKF_USER_PIN_LOCKED) != 0) {
      throw createConfigurationError(uri, "the PIN is locked; the security officer must reset it");
    }
    if ((tokenFlags & CKF_USER_PIN_FINAL_TRY) != 0) {
      throw createConfigurationError(
          uri, "one more wrong PIN would lock the token; log in once with the vendor's tool");
    }
    char[] pin = readPin(uri, pinSource);
    byte[] attempt = (tokenId + '\0' + String.valueOf(pin)).getBytes(UTF_8);
    Hash digest = Hash.fromBytes(Sha256.getThreadDigest().digest(attempt));
    if (!rejections.containsKey(digest)) {
      try {
        login.submitPin(pin);
        return;
      } catch (PKCS11Exception exception) {
        // All sessions of a process share one login.
        if (exception.getErrorCode() == CKR_USER_ALREADY_LOGGED_IN) {
          return;
        }
        if (!REJECTION_CODES.contains(exception.getErrorCode())) {
          throw exception;
        }
        rejections.put(digest, exception.getErrorName());
      }
    }
    throw createConfigurationError(
        uri,
        "the token rejected the PIN (%s), which is not retried; correct the PIN"
            .formatted(rejections.get(digest)));
  }

  private static char[] readPin(Pkcs11Uri uri, PinSource pinSource) {
    char[] pin;
    try {
      pin = pinSource.readPin();
    } catch (NoSuchFileException exception) {
      // The path is omitted, because a user may have written the PIN itself there.
      throw createConfigurationError(uri, "pin-source names no existing file");
    } catch (IOException exception) {
      throw createConfigurationError(uri, "cannot read the PIN: " + exception.getMessage());
    }
    if (pin.length == 0) {
      throw createConfigurationError(uri, "the PIN is empty");
    }
    return pin;
  }
}
