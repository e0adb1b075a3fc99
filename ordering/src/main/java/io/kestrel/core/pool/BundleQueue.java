package io.kestrel.core.pool;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Collects requests, and passes them on at once after a pause, but at most once per interval. */
final class BundleQueue {
  private final Scheduler scheduler;
  private final LongSupplier intervalNanos;
  private final Consumer<List<PendingRequest>> sender;
  private List<PendingRequest> requests = new ArrayList<>();
  private long nextSendNanos = Long.MIN_VALUE;

  BundleQueue(
      Scheduler scheduler, LongSupplier intervalNanos, Consumer<List<PendingRequest>> sender) {
    this.scheduler = scheduler;
    this.intervalNanos = intervalNanos;
    this.sender = sender;
  }

  void addRequest(PendingRequest request) {
    if (requests.isEmpty()) {
      long nowNanos = scheduler.getMonotonicNanos();
      scheduler.schedule(nextSendNanos > nowNanos ? nextSendNanos - nowNanos : 0, this::sendBundle);
    }
    requests.add(request);
  }

  void clear() {
    requests.clear();
  }

  void sendBundle() {
    if (!requests.isEmpty()) {
      nextSendNanos = scheduler.getMonotonicNanos() + intervalNanos.getAsLong();
      List<PendingRequest> bundle = requests;
      requests = new ArrayList<>();
      sender.accept(bundle);
    }
  }
}
