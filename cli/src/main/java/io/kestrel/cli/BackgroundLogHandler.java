package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kestrel.server.monitoring.AsyncLineWriter;
import io.kestrel.server.monitoring.EventLog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Set;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;

/**
 * Writes the log of the SDK and the libraries without blocking. The SDK logs on its only event
 * loop, so the JDK's handler stops all calls while the reader of standard error pauses.
 * Thread-safe.
 */
public final class BackgroundLogHandler extends Handler {
  /** The JDK creates this when the process first uses a logger. */
  public static final class Configuration {
    public Configuration() throws IOException {
      String properties = "handlers=" + BackgroundLogHandler.class.getName();
      LogManager.getLogManager()
          .readConfiguration(new ByteArrayInputStream(properties.getBytes(ISO_8859_1)));
    }
  }

  /** For example, gRPC warns of an unresolved name at each dial. */
  private static final Duration REPETITION_INTERVAL = Duration.ofMinutes(1);

  private static final int MAX_RECENT_MESSAGE_COUNT = 256;

  private final AsyncLineWriter output;
  private final EventLog log;

  // Guarded by this.
  private final Set<String> recentMessages = new HashSet<>();
  private Instant intervalEnd = Instant.MIN;

  public BackgroundLogHandler() {
    this(System.err);
  }

  BackgroundLogHandler(PrintStream stream) {
    output = new AsyncLineWriter(stream);
    log = new EventLog(output::offerLine, InstantSource.system());
  }

  /** Selects this handler unless the user has configured logging. */
  static void selectAsDefault() {
    if (System.getProperty("java.util.logging.config.file") == null) {
      System.getProperties()
          .putIfAbsent("java.util.logging.config.class", Configuration.class.getName());
    }
  }

  @Override
  public void publish(LogRecord record) {
    if (isRepetition(record)) {
      return;
    }
    String name = String.valueOf(record.getLoggerName());
    Throwable thrown = record.getThrown();
    // gRPC puts whole stack traces into its messages.
    String detail =
        String.valueOf(new SimpleFormatter().formatMessage(record)).lines().findFirst().orElse("")
            + (thrown == null ? "" : ": " + thrown);
    if (record.getLevel().intValue() < Level.WARNING.intValue()) {
      log.recordEvent(name, "%s", detail);
    } else if (record.getLevel().intValue() < Level.SEVERE.intValue()) {
      log.recordRejection(name, "%s", detail);
    } else {
      log.recordFailure(name, detail);
      if (thrown != null) {
        StringWriter stackTrace = new StringWriter();
        thrown.printStackTrace(new PrintWriter(stackTrace));
        output.offerLine(stackTrace.toString().stripTrailing());
      }
    }
  }

  private synchronized boolean isRepetition(LogRecord record) {
    if (record.getInstant().isAfter(intervalEnd)
        || recentMessages.size() == MAX_RECENT_MESSAGE_COUNT) {
      recentMessages.clear();
      intervalEnd = record.getInstant().plus(REPETITION_INTERVAL);
    }
    return !recentMessages.add(record.getMessage() + ": " + record.getThrown());
  }

  @Override
  public void flush() {}

  /** The JDK calls this at exit. */
  @Override
  public void close() {
    output.close();
  }
}
