package io.kestrel.server.monitoring;

import io.kestrel.protocol.runtime.Diagnostics;
import java.io.PrintStream;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Counts events, and writes them as logfmt lines. Each name has its own limit on lines per second,
 * so that no peer or client can fill the disk or hide another event. Thread-safe.
 */
public final class EventLog implements Diagnostics {
  private static final int MAX_EVENT_LINES_PER_SECOND = 20;
  private static final int MAX_REJECTION_LINES_PER_SECOND = 2;
  private static final int MAX_DETAIL_LENGTH = 1_000;
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final Predicate<String> output;
  private final InstantSource clock;
  private final Map<String, DurationTotal> durations = new ConcurrentHashMap<>();
  private final Map<String, EventState> events = new ConcurrentHashMap<>();

  /** Creates a log whose callers wait for {@code output}. */
  public EventLog(PrintStream output, InstantSource clock) {
    this(
        line -> {
          output.println(line);
          return true;
        },
        clock);
  }

  /** Creates a log whose {@code output} takes a line, or returns false if it drops it. */
  public EventLog(Predicate<String> output, InstantSource clock) {
    this.output = output;
    this.clock = clock;
  }

  @Override
  public void countEvent(String name) {
    getState(name).count.incrementAndGet();
  }

  @Override
  public void recordEvent(String name, String detailFormat, Object... arguments) {
    log("info", MAX_EVENT_LINES_PER_SECOND, name, detailFormat, arguments);
  }

  @Override
  public void recordRejection(String name, String detailFormat, Object... arguments) {
    log("warn", MAX_REJECTION_LINES_PER_SECOND, name, detailFormat, arguments);
  }

  /** Logs the failure that stops the replica. */
  public void recordFailure(String name, String detail) {
    log("error", MAX_EVENT_LINES_PER_SECOND, name, "%s", new Object[] {detail});
  }

  @Override
  public void recordDuration(String name, long durationNanos) {
    durations.merge(name, new DurationTotal(1, durationNanos), DurationTotal::add);
  }

  public SortedMap<String, DurationTotal> getDurations() {
    return new TreeMap<>(durations);
  }

  /** Returns how often each event has occurred, logged or not. */
  public SortedMap<String, Long> getCounts() {
    SortedMap<String, Long> counts = new TreeMap<>();
    events.forEach((name, state) -> counts.put(name, state.count.get()));
    return counts;
  }

  private EventState getState(String name) {
    EventState state = events.get(name);
    return state != null ? state : events.computeIfAbsent(name, _ -> new EventState());
  }

  private void log(String level, int lineLimit, String name, String format, Object[] arguments) {
    EventState state = getState(name);
    long count = state.count.incrementAndGet();
    Instant now = clock.instant();
    if (!state.tryAcquireLine(now.getEpochSecond(), lineLimit)) {
      return;
    }
    String detail = String.format(Locale.ROOT, format, arguments);
    StringBuilder line = new StringBuilder("time=").append(TIME_FORMAT.format(now));
    line.append(" level=").append(level).append(" event=").append(name);
    line.append(" count=").append(count).append(" detail=\"");
    // Details can quote remote input, which must not be able to start a line or a field.
    JsonStringEncoder.getInstance()
        .quoteAsString(detail.subSequence(0, Math.min(detail.length(), MAX_DETAIL_LENGTH)), line);
    if (!output.test(line.append('"').toString())) {
      countEvent("log_line_dropped");
    }
  }

  private static final class EventState {
    private final AtomicLong count = new AtomicLong();
    private long currentSecond;
    private int lineCount;

    synchronized boolean tryAcquireLine(long second, int lineLimit) {
      if (second != currentSecond) {
        currentSecond = second;
        lineCount = 0;
      }
      return ++lineCount <= lineLimit;
    }
  }
}
