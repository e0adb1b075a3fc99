package io.kestrel.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.CurrencyCodes;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/** Parses the fields that both file formats have. Errors are IllegalArgumentExceptions. */
public final class FieldParser {
  private static final Pattern ACCOUNT = Pattern.compile("0*[0-9]{1,19}");
  private static final Pattern HASH = Pattern.compile("\\p{XDigit}{64}");
  private static final int MAX_QUOTED_LENGTH = 70;

  private FieldParser() {}

  public static long parseAccount(String name, String text) {
    if (!ACCOUNT.matcher(text).matches() || Long.parseUnsignedLong(text) < 0) {
      throw createError(name, text, "a ledger account number in plain digits");
    }
    return Long.parseLong(text);
  }

  /** Parses an RFC 3339 time, to the millisecond. */
  public static Instant parseTime(String name, String text) {
    try {
      return Instant.ofEpochMilli(OffsetDateTime.parse(text).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException _) {
      throw createError(name, text, "a time with its offset, such as 2027-01-31T17:00:00Z");
    }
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

  public static Hash parseHash(String name, String text) {
    if (!HASH.matcher(text).matches()) {
      throw createError(name, text, "64 hexadecimal digits");
    }
    return ByteReader.decode(HexFormat.of().parseHex(text), Hash::decode);
  }

  public static IllegalArgumentException createError(String name, String text, String expected) {
    String quoted =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return new IllegalArgumentException(
        "%s%s, expected %s"
            .formatted(name, text.isEmpty() ? " is missing" : "=\"" + quoted + "\"", expected));
  }
}
