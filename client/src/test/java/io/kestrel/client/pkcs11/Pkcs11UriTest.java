package io.kestrel.client.pkcs11;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Pkcs11UriTest {
  @Test
  void decodesTextAndBinaryAttributes() {
    Pkcs11Uri uri =
        Pkcs11Uri.parse(
            "pkcs11:token=Z%C3%BCrich%20AG;object=a+ü;id=%00%ff?module-path=/m.so&pin-source=file:pin",
            Path.of("/etc/bank"));

    assertThat(uri.matchesAttribute("token", "Zürich AG   ")).isTrue();
    assertThat(uri.matchesAttribute("token", "Zürich")).isFalse();
    assertThat(uri.findLabel()).isEqualTo("a+ü");
    assertThat(uri.findId()).containsExactly(0, -1);
    assertThat(uri.findPinFile()).isEqualTo(Path.of("/etc/bank/pin"));
  }

  @ParameterizedTest
  @CsvSource({
    "pkcs11:object=secret, lacks module-path",
    "pkcs11:token=secret?module-path=m, names no key",
    "pkcs11:object=a;object=secret?module-path=m, repeats",
    "pkcs11:object=secret%zz?module-path=m, percent-encoding",
    "pkcs11:object=a;type=cert?module-path=m, type=private",
    "pkcs11:object=a?module-path=m&pin=secret, unsupported attribute",
    "pkcs11:object=a;pin-value=secret?module-path=m, exposes the PIN"
  })
  void rejectsInvalidUriWithoutQuotingIt(String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Pkcs11Uri.parse(text))
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining("secret");
  }
}
