package io.kestrel.mailbox;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.grpc.Status;
import io.kestrel.support.MetricsPage;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** One instance's counters. Thread-safe. */
final class MailboxMetrics {
  /** What has happened to a message. */
  enum Event {
    STORED,
    FORWARDED,
    FETCHED,
    EXPIRED
  }

  private final Map<Event, LongAdder> countsByEvent = new EnumMap<>(Event.class);
  private final Map<String, LongAdder> failureCountsByStatus = new ConcurrentHashMap<>();
  private final Map<String, Integer> forwardingStatesByClusterId = new ConcurrentHashMap<>();

  MailboxMetrics() {
    Stream.of(Event.values()).forEach(event -> countsByEvent.put(event, new LongAdder()));
  }

  void countMessages(Event event, int count) {
    requireNonNull(countsByEvent.get(event)).add(count);
  }

  void countFailure(Status status) {
    failureCountsByStatus
        .computeIfAbsent(status.getCode().name().toLowerCase(Locale.ROOT), _ -> new LongAdder())
        .increment();
  }

  /** Returns whether that is a change. */
  boolean setForwardingFailed(int clusterId, boolean hasFailed) {
    int state = hasFailed ? 1 : 0;
    return requireNonNullElse(
            forwardingStatesByClusterId.put(Integer.toString(clusterId), state), 0)
        != state;
  }

  String formatText(boolean isReady) {
    MetricsPage page = new MetricsPage();
    page.addFlag("kestrel_mailbox_ready", "1 while /readyz answers 200.", isReady);
    Map<String, LongAdder> counts = new TreeMap<>();
    countsByEvent.forEach(
        (event, count) -> counts.put(event.name().toLowerCase(Locale.ROOT), count));
    page.addValues(
        "kestrel_mailbox_messages_total", "Messages, by what happened to them.", "event", counts);
    page.addValues(
        "kestrel_mailbox_failed_calls_total",
        "Failed calls of authenticated callers.",
        "status",
        failureCountsByStatus);
    page.addValues(
        "kestrel_mailbox_forwarding_failed",
        "1 while messages wait for a region's mailbox.",
        "cluster_id",
        forwardingStatesByClusterId);
    return page.formatText();
  }
}
