package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;

/** Converts between a three-letter currency and its three ASCII bytes packed into an int. */
public final class CurrencyCodes {
  public static final int SIZE = 3;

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
