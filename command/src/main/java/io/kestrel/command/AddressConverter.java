package io.kestrel.command;

import io.kestrel.protocol.membership.HostPort;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Accepts a value of the form {@code host:port}. */
public final class AddressConverter implements ITypeConverter<String> {
  @Override
  public String convert(String text) {
    try {
      return HostPort.parse(text).toString();
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
  }
}
