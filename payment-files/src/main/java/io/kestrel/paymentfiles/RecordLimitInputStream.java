package io.kestrel.paymentfiles;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Stops a parser that would otherwise buffer one unbounded record, such as after an open quote. */
final class RecordLimitInputStream extends ProxyInputStream {
  private static final int MAX_RECORD_BYTES = 256 << 10;

  private long recordBytes;

  RecordLimitInputStream(InputStream input) {
    super(input);
  }

  void startRecord() {
    recordBytes = 0;
  }

  @Override
  protected void afterRead(int byteCount) throws IOException {
    recordBytes += Math.max(0, byteCount);
    if (recordBytes > MAX_RECORD_BYTES) {
      throw new IOException("one row or transaction has over %d bytes".formatted(MAX_RECORD_BYTES));
    }
  }
}
