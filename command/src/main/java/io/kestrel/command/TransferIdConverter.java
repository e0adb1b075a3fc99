package io.kestrel.command;

import java.util.UUID;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a transfer ID. {@link UUID#fromString} alone would accept one with digits missing. */
public final class TransferIdConverter implements ITypeConverter<UUID> {
  private static final Pattern FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  public static boolean isUuid(String text) {
    return FORM.matcher(text).matches();
  }

  @Override
  public UUID convert(String text) {
    if (!isUuid(text)) {
      throw new TypeConversionException(
          "'" + text + "', expected a UUID such as 7c9e6679-7425-40de-944b-e07fc1f90ae7");
    }
    return UUID.fromString(text);
  }
}
