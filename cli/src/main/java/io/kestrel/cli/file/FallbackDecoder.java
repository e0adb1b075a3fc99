package io.kestrel.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/**
 * Decodes UTF-8, and any other byte as Windows-1252. The replacement character would make all words
 * of one length in a Cyrillic or Asian code page equal.
 */
final class FallbackDecoder extends CharsetDecoder {
  private static final Charset FALLBACK = Charset.forName("windows-1252");

  private final CharsetDecoder decoder = UTF_8.newDecoder();

  FallbackDecoder() {
    super(UTF_8, 1, 1);
  }

  @Override
  protected CoderResult decodeLoop(ByteBuffer input, CharBuffer output) {
    CoderResult result = decoder.decode(input, output, false);
    while (result.isError() && output.hasRemaining()) {
      output.put(new String(new byte[] {input.get()}, FALLBACK));
      result = decoder.decode(input, output, false);
    }
    return result.isError() ? CoderResult.OVERFLOW : result;
  }
}
