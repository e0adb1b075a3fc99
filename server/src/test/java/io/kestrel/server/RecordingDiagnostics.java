package io.kestrel.server;

import io.kestrel.protocol.runtime.Diagnostics;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the first detail of each event. */
@SuppressWarnings("AnnotateFormatMethod")
public final class RecordingDiagnostics implements Diagnostics {
  private final Map<String, String> details = new ConcurrentHashMap<>();

  private final Map<String, Integer> counts = new ConcurrentHashMap<>();

  @Override
  public void countEvent(String name) {
    counts.merge(name, 1, Integer::sum);
    details.putIfAbsent(name, "");
  }

  @Override
  public void recordEvent(String name, String detailFormat, Object... arguments) {
    details.putIfAbsent(name, String.format(Locale.ROOT, detailFormat, arguments));
  }

  @Override
  public void recordRejection(String name, String detailFormat, Object... arguments) {
    recordEvent(name, detailFormat, arguments);
  }

  public int getCount(String name) {
    return counts.getOrDefault(name, 0);
  }

  public boolean hasEvent(String name) {
    return details.containsKey(name);
  }

  /** Waits for the event {@code name}, and returns its detail. */
  public String awaitEvent(String name) {
    Await.waitUntil(() -> hasEvent(name));
    return details.get(name);
  }
}
