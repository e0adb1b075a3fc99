package io.kestrel.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AsyncLineWriterTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void blockedReaderCostsLinesAndBlocksNeitherLoggingNorClosing() {
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    AsyncLineWriter writer =
        new AsyncLineWriter(
            new PrintStream(OutputStream.nullOutputStream()) {
              @Override
              public void println(String line) {
                unblocked.join();
              }
            });
    EventLog log = new EventLog(writer::offerLine, InstantSource.system());

    // The first line is being written, and not queued.
    for (int index = 0; index < 1 + AsyncLineWriter.MAX_QUEUED_LINE_COUNT + 5; index++) {
      log.recordEvent("event_" + index, "detail");
    }
    writer.close();

    assertThat(log.getCounts()).containsEntry("log_line_dropped", 5L);
    unblocked.complete(true);
  }
}
