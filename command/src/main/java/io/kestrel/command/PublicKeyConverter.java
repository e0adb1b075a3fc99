package io.kestrel.command;

import io.kestrel.protocol.crypto.PublicKey;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a public key. */
public final class PublicKeyConverter implements ITypeConverter<PublicKey> {
  @Override
  public PublicKey convert(String text) {
    try {
      return PublicKey.parseHex(text);
    } catch (IllegalArgumentException _) {
      throw new TypeConversionException(
          "'" + text + "', expected the 64 hexadecimal digits that 'kestrel keygen' prints");
    }
  }
}
