package io.kestrel.core.pool;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests of this replica's clients to the pool, before any signature is checked.
 *
 * <p>What exceeds the {@link AdmissionWindow} waits in the {@link AdmissionQueue}, where no peer
 * has seen it and no timer counts it against the leader.
 */
final class AdmissionControl {
  /** Longer than a change of leader. */
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  private final AdmissionQueue queue;
  private final AdmissionWindow<PendingRequest> window;
  private final BiFunction<Request, SubmissionListener, @Nullable PendingRequest> addToPool;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private long lastDequeueNanos = Long.MIN_VALUE;
  private boolean isDequeueScheduled;

  /** {@code addToPool} returns the pool's new entry, or null if it has added none. */
  AdmissionControl(
      AdmissionWindow<PendingRequest> window,
      RequestQuota quota,
      BiFunction<Request, SubmissionListener, @Nullable PendingRequest> addToPool,
      Environment environment) {
    this.window = window;
    this.queue = new AdmissionQueue(quota);
    this.addToPool = addToPool;
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
  }

  int getQueueSize() {
    return queue.getSize();
  }

  /** Returns whether a new request need not wait. */
  boolean hasCapacity() {
    return queue.getSize() == 0 && window.hasCapacity();
  }

  /** Returns the delay that admitted requests may have because the window is in use, or 0. */
  long getQueueingDelayNanos() {
    long targetNanos = window.getTargetNanos();
    return queue.getSize() > 0 || lastDequeueNanos > scheduler.getMonotonicNanos() - targetNanos
        ? targetNanos
        : 0;
  }

  void recordCommitPhase(long durationNanos) {
    window.recordCommitPhase(durationNanos);
  }

  void admitRequest(Request request, SubmissionListener listener) {
    PendingRequest pending = addToPool.apply(request, listener);
    if (pending != null) {
      window.addRequest(pending, CheckCost.estimateMicros(request), scheduler.getMonotonicNanos());
    }
  }

  void enqueueOrRefuse(Request request, SubmissionListener listener) {
    queue.addEntry(
        new AdmissionQueue.Entry(
            request, listener, CheckCost.estimateMicros(request), scheduler.getMonotonicNanos()));
  }

  /** Records that a request is certified, or that its check has shown it to need no batch. */
  void completeRequest(PendingRequest pending) {
    if (pending.isSubmittedHere()) {
      window.completeRequest(
          pending, CheckCost.estimateMicros(pending.request), scheduler.getMonotonicNanos());
    }
  }

  /** Ends a batch or a group of checks, whose completions make one measurement. */
  void finishCompletions() {
    window.resizeLimit();
    // The caller's other listeners have yet to see the batch.
    if (queue.getSize() > 0 && !isDequeueScheduled) {
      isDequeueScheduled = true;
      scheduler.schedule(
          0,
          () -> {
            isDequeueScheduled = false;
            admitQueuedRequests();
          });
    }
  }

  /** Called periodically. {@code isWaitingElsewhere} holds for a request that loads no queue. */
  void onTick(Predicate<PendingRequest> isWaitingElsewhere) {
    long nowNanos = scheduler.getMonotonicNanos();
    window.releaseStalledRequests(isWaitingElsewhere, nowNanos);
    admitQueuedRequests();
    for (AdmissionQueue.Entry entry : queue.removeEntriesBefore(nowNanos - QUEUE_TIMEOUT_NANOS)) {
      refuseRequest(entry.listener(), entry);
    }
  }

  private void admitQueuedRequests() {
    while (queue.getSize() > 0 && window.hasCapacity()) {
      lastDequeueNanos = scheduler.getMonotonicNanos();
      AdmissionQueue.Entry entry = queue.removeNextEntry();
      admitRequest(entry.request(), entry.listener());
    }
  }

  private void refuseRequest(SubmissionListener listener, AdmissionQueue.Entry oldest) {
    diagnostics.countEvent("request_not_admitted");
    listener.onRefused(
        Refusal.create(
            RefusalCode.OVERLOADED,
            "bankId=%d exceeds its share of an overloaded region, with admissionDelayMillis=%d;"
                + " send fewer and larger requests",
            oldest.request().getHeader().bankId(),
            TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos() - oldest.arrivalNanos())));
  }
}
