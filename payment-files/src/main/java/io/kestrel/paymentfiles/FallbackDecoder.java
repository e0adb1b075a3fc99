package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.CodingErrorAction;
import java.text.Normalizer;

/**
 * Decodes UTF-8, and any other byte as Windows-1252. The replacement character would make all words
 * of one length in a Cyrillic or Asian code page equal.
 */
final class FallbackDecoder extends CharsetDecoder {
  private static final Charset FALLBACK = Charset.forName("windows-1252");

  /** A noncharacter that stands for the input's last bytes if they only start a UTF-8 sequence. */
  private static final String END_MARKER = "\uFFFF";

  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private String undecodedEnd = "";

  FallbackDecoder() {
    super(UTF_8, 1, 1);
    onMalformedInput(CodingErrorAction.REPLACE).replaceWith(END_MARKER);
  }

  /**
   * Returns the same text for a file in Unicode and in Windows-1252. Some pairs of characters in
   * the latter, such as ß“, are valid UTF-8 too, so both get that reading.
   */
  String normalizeText(String text) {
    if (text.chars().allMatch(character -> character < 0x80)) {
      return text;
    }
    String wholeText =
        Normalizer.normalize(text.replace(END_MARKER, undecodedEnd), Normalizer.Form.NFC);
    if (!FALLBACK.newEncoder().canEncode(wholeText)) {
      return wholeText;
    }
    ByteBuffer bytes = FALLBACK.encode(wholeText);
    CharBuffer output = CharBuffer.allocate(wholeText.length());
    new FallbackDecoder().decodeLoop(bytes, output);
    return output.flip().toString() + FALLBACK.decode(bytes);
  }

  /** Returns {@code text} as version 0.2.0 decoded it. */
  static String toLegacyText(String text) {
    return text.replace(END_MARKER, "\uFFFD");
  }

  @Override
  protected CoderResult decodeLoop(ByteBuffer input, CharBuffer output) {
    CoderResult result = decoder.decode(input, output, false);
    while (result.isError() && output.hasRemaining()) {
      output.put(new String(new byte[] {input.get()}, FALLBACK));
      result = decoder.decode(input, output, false);
    }
    if (result.isUnderflow() && input.hasRemaining()) {
      undecodedEnd = FALLBACK.decode(input.duplicate()).toString();
    }
    return result.isError() ? CoderResult.OVERFLOW : result;
  }
}
