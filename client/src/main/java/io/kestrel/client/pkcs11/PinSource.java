package io.kestrel.client.pkcs11;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.crypto.KeyFiles;
import java.io.IOException;
import java.nio.file.Path;

/** Supplies a token's user PIN. It is called before each login, on the signer's thread. */
@FunctionalInterface
public interface PinSource {
  /** Returns a source that reads the first line of a file that only its owner may access. */
  static PinSource fromFile(Path file) {
    return () -> {
      String text = new String(KeyFiles.readSecret(file).getBytes(ISO_8859_1), UTF_8);
      return text.lines().findFirst().orElse("").toCharArray();
    };
  }

  /** Returns the current PIN. The caller neither modifies nor retains the array. */
  char[] readPin() throws IOException;
}
