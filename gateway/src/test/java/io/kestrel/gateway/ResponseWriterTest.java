package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class ResponseWriterTest {
  @Test
  void refusesNewCallsOnlyWhileTooManyBytesAreUnread() {
    ResponseWriter writer = new ResponseWriter();
    OutputStream stalled =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            assertThatThrownBy(writer::requireCapacity).hasMessageContaining("unread responses");
            assertThatThrownBy(
                    () -> writer.admitReadResponse(Response.createJson(200, "x".repeat(5_000))))
                .hasMessageContaining("unread responses");
            var _ = writer.admitReadResponse(Response.createJson(200, "x"));
            throw new IOException("the response timed out");
          }
        };

    assertThatThrownBy(
            () -> writer.writeBody(new byte[ResponseWriter.MAX_UNREAD_BYTES], true, stalled))
        .hasMessage("the response timed out");
    writer.requireCapacity();
  }
}
