package io.kestrel.command.key;

import io.kestrel.client.Signer;
import io.kestrel.client.pkcs11.Pkcs11Uri;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A private key's file or PKCS#11 URI. Its string form is safe to print. */
public sealed interface KeyLocation permits FileKey, TokenKey {
  /** Parses an option's value. */
  final class Converter implements ITypeConverter<KeyLocation> {
    @Override
    public KeyLocation convert(String text) {
      try {
        return parse(text, Path.of(""));
      } catch (IllegalArgumentException exception) {
        // For any other exception type, picocli prints the value, which may contain a PIN.
        throw new TypeConversionException(exception.getMessage());
      }
    }
  }

  /**
   * Parses a URI or a path relative to {@code baseDirectory}, or throws IllegalArgumentException.
   */
  static KeyLocation parse(String text, Path baseDirectory) {
    return Pkcs11Uri.hasScheme(text)
        ? new TokenKey(Pkcs11Uri.parse(text, baseDirectory))
        : new FileKey(baseDirectory.resolve(text));
  }

  Signer openSigner() throws IOException;

  /** Creates the key, and fails if it exists. */
  void generateKey() throws IOException;
}
