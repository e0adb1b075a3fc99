package io.kestrel.command.key;

import io.kestrel.client.Signer;
import io.kestrel.client.pkcs11.PinSource;
import io.kestrel.client.pkcs11.Pkcs11Signer;
import io.kestrel.client.pkcs11.Pkcs11Uri;
import io.kestrel.support.InputException;
import java.io.Console;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A key in a PKCS#11 token. Its session lasts until the process exits, so it prompts only once. */
final class TokenKey implements KeyLocation {
  private final Pkcs11Uri uri;
  private @Nullable Signer signer;

  TokenKey(Pkcs11Uri uri) {
    this.uri = uri;
  }

  @Override
  public synchronized Signer openSigner() {
    if (signer == null) {
      signer = Pkcs11Signer.openKey(uri, createPinSource());
    }
    return signer;
  }

  @Override
  public synchronized void generateKey() {
    signer = Pkcs11Signer.generateKey(uri, createPinSource());
  }

  private PinSource createPinSource() {
    Path pinFile = uri.findPinFile();
    if (pinFile != null) {
      return PinSource.fromFile(pinFile);
    }
    char[] pin = promptForPin();
    if (pin == null) {
      throw new InputException(uri + ": no PIN; add pin-source=FILE, or run in a terminal");
    }
    return () -> pin;
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  private char @Nullable [] promptForPin() {
    Console console = System.console();
    return console == null ? null : console.readPassword("PIN for %s: ", uri);
  }

  @Override
  public String toString() {
    return uri.toString();
  }
}
