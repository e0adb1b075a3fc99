package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;

class BackgroundLogHandlerTest {
  /** Logs more than a pipe holds. */
  static final class LoggingProcess {
    private LoggingProcess() {}

    public static void main(String[] arguments) {
      BackgroundLogHandler.selectAsDefault();
      for (int index = 0; index < 10_000; index++) {
        System.getLogger("test")
            .log(System.Logger.Level.ERROR, "failure " + index, new IllegalStateException());
      }
    }
  }

  @Test
  void processEndsAlthoughNobodyReadsItsLog() throws Exception {
    List<String> command = new ArrayList<>(KestrelProcess.createCommand());
    command.set(command.size() - 1, LoggingProcess.class.getName());
    Process process = new ProcessBuilder(command).start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.getErrorStream())
          .asString(UTF_8)
          .contains("level=error event=test", "at " + LoggingProcess.class.getName());
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void writesOneLineForARepeatedWarning() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    BackgroundLogHandler handler = new BackgroundLogHandler(new PrintStream(output, true, UTF_8));
    for (int channelId = 0; channelId < 10; channelId++) {
      LogRecord record = new LogRecord(Level.WARNING, "[{0}] Failed to resolve name. status={1}");
      record.setParameters(new Object[] {channelId, "absent.test\n\tat Resolver.resolve"});
      handler.publish(record);
    }
    handler.close();

    assertThat(output.toString(UTF_8)).hasLineCount(1).contains("status=absent.test\"");
  }
}
