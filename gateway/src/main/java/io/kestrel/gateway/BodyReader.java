package io.kestrel.gateway;

import static io.kestrel.gateway.HttpCall.MAX_BODY_BYTES;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads and parses the bodies of all calls, within limits on their total memory. Thread-safe. */
final class BodyReader {
  /** A chunked body reserves this much, and doubles its reservation whenever it has filled it. */
  private static final int FIRST_BLOCK_BYTES = 1 << 10;

  private final Duration timeout;

  private final ConcurrencyLimit bodyBytes =
      new ConcurrencyLimit("bytes of bodies being read", 16 * MAX_BODY_BYTES);

  private final ConcurrencyLimit treeBytes =
      new ConcurrencyLimit("bytes of bodies being parsed", 4 * TransferParser.MAX_TREE_BYTES);

  /** A call waits up to {@code timeout} for the memory to parse its body. */
  BodyReader(Duration timeout) {
    this.timeout = timeout;
  }

  <T> T parseBody(HttpCall call, Function<byte[], T> parser)
      throws IOException, InterruptedException {
    List<ConcurrencyLimit.Reservation> reservations = new ArrayList<>();
    try {
      return parseWithinLimit(readBody(call.getExchange(), reservations), parser);
    } finally {
      reservations.forEach(ConcurrencyLimit.Reservation::close);
    }
  }

  private byte[] readBody(HttpExchange exchange, List<ConcurrencyLimit.Reservation> reservations)
      throws IOException {
    long contentLength = exchange.getContentLength();
    int maxBytes =
        contentLength < 0 ? MAX_BODY_BYTES : (int) Math.min(contentLength, MAX_BODY_BYTES);
    int blockBytes = contentLength < 0 ? FIRST_BLOCK_BYTES : maxBytes;
    byte[] body = new byte[0];
    while (body.length < maxBytes) {
      reservations.add(bodyBytes.reserveUnits(blockBytes));
      byte[] block = exchange.readBody(blockBytes);
      body = body.length == 0 ? block : concatenateBytes(body, block);
      if (block.length < blockBytes) {
        return body;
      }
      blockBytes = Math.min(body.length, maxBytes - body.length);
    }
    if (exchange.readBody(1).length > 0) {
      throw new HttpError(
          HTTP_ENTITY_TOO_LARGE,
          "too_large",
          "the body has over %d bytes; split it".formatted(MAX_BODY_BYTES));
    }
    return body;
  }

  private static byte[] concatenateBytes(byte[] first, byte[] second) {
    byte[] bytes = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, bytes, first.length, second.length);
    return bytes;
  }

  <T> T parseWithinLimit(byte[] body, Function<byte[], T> parser) throws InterruptedException {
    try (var _ = treeBytes.awaitUnits(TransferParser.estimateTreeBytes(body), timeout)) {
      return parser.apply(body);
    }
  }
}
