package io.kestrel.testkit.simulator;

import io.kestrel.protocol.runtime.Diagnostics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Counts the diagnostic events of all simulated processes, and keeps the latest for a failure
 * report.
 */
public final class SimulationLog {
  private static final int MAX_LINE_COUNT = 200;

  /** Set this system property to print every event as it happens. */
  private static final boolean TRACING = Boolean.getBoolean("kestrel.trace");

  private final EventQueue events;
  private final Map<String, Long> countByName = new HashMap<>();
  private final Map<String, Long> maxNanosByName = new HashMap<>();
  private final Deque<Supplier<String>> recentLines = new ArrayDeque<>();

  public SimulationLog(EventQueue events) {
    this.events = events;
  }

  public long getCount(String name) {
    return countByName.getOrDefault(name, 0L);
  }

  public NavigableMap<String, Long> getCounts() {
    return new TreeMap<>(countByName);
  }

  public Duration getMaxDuration(String name) {
    return Duration.ofNanos(maxNanosByName.getOrDefault(name, 0L));
  }

  public String formatRecentLines() {
    return String.join("\n", recentLines.stream().map(Supplier::get).toList());
  }

  public Diagnostics createDiagnostics(String source) {
    return new Diagnostics() {
      @Override
      public void countEvent(String name) {
        countByName.merge(name, 1L, Long::sum);
      }

      @Override
      public void recordDuration(String name, long durationNanos) {
        maxNanosByName.merge(name, durationNanos, Math::max);
      }

      @Override
      public void recordEvent(String name, String detailFormat, Object... arguments) {
        countEvent(name);
        double seconds = events.getNowNanos() / 1e9;
        addLine(
            () ->
                "%9.4f %-14s %s: %s"
                    .formatted(seconds, source, name, detailFormat.formatted(arguments)));
      }

      @Override
      public void recordRejection(String name, String detailFormat, Object... arguments) {
        recordEvent(name, detailFormat, arguments);
        // A replica survives an unexpected exception in a call, but no test may overlook one.
        if (name.equals("call_defect")) {
          throw new AssertionError(source + ": " + detailFormat.formatted(arguments));
        }
      }
    };
  }

  private void addLine(Supplier<String> line) {
    if (TRACING) {
      System.err.println(line.get());
    }
    if (recentLines.size() == MAX_LINE_COUNT) {
      recentLines.removeFirst();
    }
    recentLines.addLast(line);
  }
}
