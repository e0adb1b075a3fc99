package io.kestrel.client.pkcs11;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKF_USER_PIN_FINAL_TRY;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKF_USER_PIN_LOCKED;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_INCORRECT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xipki.pkcs11.wrapper.PKCS11Exception;

/** SoftHSM has no retry counter, so a fake login records the attempts. */
class PinGuardTest {
  private static final Pkcs11Uri URI = Pkcs11Uri.parse("pkcs11:object=key?module-path=library.so");

  private final PinGuard guard = new PinGuard();
  private final List<String> submittedPins = new ArrayList<>();

  @Test
  void submitsARejectedPinOnlyOnce() throws PKCS11Exception {
    for (String pin : List.of("first", "first", "second", "first", "second")) {
      assertThatThrownBy(() -> authenticateUser(pin, 0)).hasMessageContaining("CKR_PIN_INCORRECT");
    }
    authenticateUser("correct", 0);
    assertThat(submittedPins).containsExactly("first", "second", "correct");
  }

  @Test
  void submitsNeitherAFinalAttemptNorAnEmptyPin() {
    assertThatThrownBy(() -> authenticateUser("correct", CKF_USER_PIN_FINAL_TRY))
        .hasMessageContaining("would lock");
    assertThatThrownBy(() -> authenticateUser("correct", CKF_USER_PIN_LOCKED))
        .hasMessageContaining("is locked");
    assertThatThrownBy(() -> authenticateUser("", 0)).hasMessageContaining("is empty");
    assertThat(submittedPins).isEmpty();
  }

  private void authenticateUser(String pin, long tokenFlags) throws PKCS11Exception {
    guard.authenticateUser(
        URI,
        "token",
        tokenFlags,
        pin::toCharArray,
        submittedPin -> {
          submittedPins.add(String.valueOf(submittedPin));
          if (!String.valueOf(submittedPin).equals("correct")) {
            throw new PKCS11Exception(CKR_PIN_INCORRECT, "CKR_PIN_INCORRECT");
          }
        });
  }
}
