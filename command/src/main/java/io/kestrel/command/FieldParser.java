package io.kestrel.command;

import io.kestrel.protocol.transfer.CurrencyCodes;
import java.util.Locale;
import java.util.regex.Pattern;

/** Parses the fields that both file formats have. Errors are IllegalArgumentExceptions. */
public final class FieldParser {
  private static final Pattern ACCOUNT = Pattern.compile("0*[0-9]{1,19}");
  private static final int MAX_QUOTED_LENGTH = 70;

  private FieldParser() {}

  public static long parseAccount(String name, String text) {
    if (!ACCOUNT.matcher(text).matches() || Long.parseUnsignedLong(text) < 0) {
      throw createError(name, text, "a ledger account number in plain digits");
    }
    return Long.parseLong(text);
  }

  public static String parseCurrency(String name, String text) {
    String currency = text.toUpperCase(Locale.ROOT);
    try {
      CurrencyCodes.validate(currency);
    } catch (IllegalArgumentException _) {
      throw createError(name, text, "a three-letter code such as EUR");
    }
    return currency;
  }

  public static IllegalArgumentException createError(String name, String text, String expected) {
    String quoted =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return new IllegalArgumentException(
        "%s%s, expected %s"
            .formatted(name, text.isEmpty() ? " is missing" : "=\"" + quoted + "\"", expected));
  }
}
