package io.kestrel.cli.gateway;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes response bodies, and bounds the memory of those that callers have not read. Thread-safe.
 */
final class ResponseWriter {
  static final int MAX_UNREAD_BYTES = 32 << 20;

  /**
   * The JDK's server keeps a buffer of twice the longest write for as long as a connection lasts.
   */
  private static final int SLICE_BYTES = 4 << 10;

  /** No call without the token has a longer answer, so such a caller cannot use up the limit. */
  private static final int MAX_UNCOUNTED_BYTES = 4 << 10;

  private final AtomicLong unreadBytes = new AtomicLong();

  /**
   * Refuses a new call while the limit is reached. A call that has started always gets its answer.
   */
  void requireCapacity() {
    if (unreadBytes.get() >= MAX_UNREAD_BYTES) {
      throw HttpError.createOverloaded(
          "the gateway is at its limit of %d bytes of unread responses"
              .formatted(MAX_UNREAD_BYTES));
    }
  }

  /** Writes {@code body}, which counts toward the limit if it {@code isApiResponse}. */
  void writeBody(byte[] body, boolean isApiResponse, OutputStream output) throws IOException {
    int countedBytes = isApiResponse && body.length > MAX_UNCOUNTED_BYTES ? body.length : 0;
    unreadBytes.addAndGet(countedBytes);
    try {
      for (int offset = 0; offset < body.length; offset += SLICE_BYTES) {
        output.write(body, offset, Math.min(SLICE_BYTES, body.length - offset));
      }
    } finally {
      unreadBytes.addAndGet(-countedBytes);
    }
  }
}
