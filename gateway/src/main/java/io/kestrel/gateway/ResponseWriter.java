package io.kestrel.gateway;

import io.kestrel.support.PageServer;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes response bodies, and bounds the memory of those that callers have not read. Thread-safe.
 */
final class ResponseWriter {
  static final int MAX_UNREAD_BYTES = 32 << 20;

  /** No call without the token has a longer answer, so such a caller cannot use up the limit. */
  private static final int MAX_UNCOUNTED_BYTES = 4 << 10;

  private final AtomicLong unreadBytes = new AtomicLong();
  private final int maxUnreadBytes;

  ResponseWriter() {
    this(MAX_UNREAD_BYTES);
  }

  ResponseWriter(int maxUnreadBytes) {
    this.maxUnreadBytes = maxUnreadBytes;
  }

  /** Refuses a new call while the limit is reached. A submitted transfer always gets its answer. */
  void requireCapacity() {
    if (unreadBytes.get() >= maxUnreadBytes) {
      throw HttpError.createOverloaded(
          "the gateway is at its limit of %d bytes of unread responses".formatted(maxUnreadBytes));
    }
  }

  /** Checks the limit again, since all open reads may have started before it was reached. */
  Response admitReadResponse(Response response) {
    if (response.body().length > MAX_UNCOUNTED_BYTES) {
      requireCapacity();
    }
    return response;
  }

  /** Writes {@code body}, which counts toward the limit if it {@code isApiResponse}. */
  void writeBody(byte[] body, boolean isApiResponse, OutputStream output) throws IOException {
    int countedBytes = isApiResponse && body.length > MAX_UNCOUNTED_BYTES ? body.length : 0;
    unreadBytes.addAndGet(countedBytes);
    try {
      PageServer.writeInSlices(body, output);
    } finally {
      unreadBytes.addAndGet(-countedBytes);
    }
  }
}
