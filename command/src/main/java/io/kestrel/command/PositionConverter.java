package io.kestrel.command;

import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a ledger position. */
public final class PositionConverter implements ITypeConverter<Long> {
  private static final Pattern DIGITS = Pattern.compile("[0-9]{1,18}");

  @Override
  public Long convert(String text) {
    if (!DIGITS.matcher(text).matches()) {
      throw new TypeConversionException("'" + text + "', expected a whole number from 0");
    }
    return Long.parseLong(text);
  }
}
