package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Converts between a three-letter currency and its three ASCII bytes packed into an int. */
public final class CurrencyCodes {
  public static final int SIZE = 3;

  /**
   * The results of {@link #format} by the low five bits of each letter. A race only repeats one.
   */
  private static final @Nullable String[] CACHED_TEXTS = new String[1 << 15];

  private CurrencyCodes() {}

  /** Returns the packed form of {@code currency}, which must pass {@link #validate}. */
  public static int parse(String currency) {
    validate(currency);
    return currency.charAt(0) << 16 | currency.charAt(1) << 8 | currency.charAt(2);
  }

  /** Throws {@link IllegalArgumentException} unless {@code currency} is three letters A-Z. */
  public static void validate(String currency) {
    if (currency.length() != SIZE
        || !isLetter(currency.charAt(0))
        || !isLetter(currency.charAt(1))
        || !isLetter(currency.charAt(2))) {
      throw new IllegalArgumentException(
          "currency=\"" + currency + "\", expected three letters A-Z such as EUR");
    }
  }

  public static boolean isValid(int code) {
    return isLetter(code >>> 16) && isLetter(code >>> 8 & 0xff) && isLetter(code & 0xff);
  }

  public static String format(int code) {
    if (!isValid(code)) {
      return createText(code);
    }
    int index = (code >>> 16 & 31) << 10 | (code >>> 8 & 31) << 5 | (code & 31);
    String text = CACHED_TEXTS[index];
    if (text == null) {
      text = createText(code);
      CACHED_TEXTS[index] = text;
    }
    return text;
  }

  private static String createText(int code) {
    return new String(
        new char[] {(char) (code >>> 16), (char) (code >>> 8 & 0xff), (char) (code & 0xff)});
  }

  /** Reads three bytes, which the caller must {@link #validate}. */
  static String decode(ByteReader reader) {
    return format(reader.readShort() << 8 | reader.readByte());
  }

  static void encode(ByteWriter writer, String currency) {
    for (int index = 0; index < SIZE; index++) {
      writer.writeByte(currency.charAt(index));
    }
  }

  private static boolean isLetter(int character) {
    return character >= 'A' && character <= 'Z';
  }
}
