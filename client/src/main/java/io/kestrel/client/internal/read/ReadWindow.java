package io.kestrel.client.internal.read;

import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the reads that a connection has at the replicas. Their answers share the connection's
 * thread with receipts and states, which so wait for at most one window of verification however
 * many reads the application starts. Principals are served round-robin. Runs on the connection's
 * thread.
 */
public final class ReadWindow {
  static final int MAX_OPEN_COUNT = 512;

  /** Leaves room for the others while one principal's reads wait at the replicas. */
  public static final int MAX_OPEN_COUNT_PER_PRINCIPAL = 256;

  /** A longer queue would only add latency. A burst that arrives within this time is all queued. */
  public static final long MAX_QUEUE_DELAY_MILLIS = 500;

  private record WaitingRead(
      CallContext callContext, CompletableFuture<Runnable> permit, long queuedNanos) {}

  private static final class PrincipalReads {
    final Queue<WaitingRead> waiting = new ArrayDeque<>();
    int openCount;
  }

  private final Scheduler scheduler;
  private final Map<@Nullable Principal, PrincipalReads> readsByPrincipal = new HashMap<>();

  /** Those with a waiting read that are below their own limit, in the order of their turns. */
  private final Set<PrincipalReads> ready = new LinkedHashSet<>();

  private int openCount;
  private boolean isStarting;

  ReadWindow(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether a read of {@code principal} has queued beyond the limit. */
  boolean isBacklogged(Principal principal) {
    PrincipalReads reads = readsByPrincipal.get(principal);
    WaitingRead oldest = reads == null ? null : reads.waiting.peek();
    return oldest != null
        && scheduler.getMonotonicNanos() - oldest.queuedNanos()
            > TimeUnit.MILLISECONDS.toNanos(MAX_QUEUE_DELAY_MILLIS);
  }

  /** Runs {@code read} in its turn, or never if {@code callContext} finishes first. */
  <T> CompletableFuture<T> runRead(CallContext callContext, Supplier<CompletableFuture<T>> read) {
    CompletableFuture<Runnable> permit = new CompletableFuture<>();
    PrincipalReads reads =
        readsByPrincipal.computeIfAbsent(callContext.getPrincipal(), key -> new PrincipalReads());
    reads.waiting.add(new WaitingRead(callContext, permit, scheduler.getMonotonicNanos()));
    startReads(reads);
    return permit.thenCompose(
        release -> read.get().whenComplete((value, failure) -> release.run()));
  }

  private void startReads(PrincipalReads changed) {
    addIfReady(changed);
    // A read that ends at once calls back into this method; the outer loop continues for it.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (openCount < MAX_OPEN_COUNT && !ready.isEmpty()) {
      PrincipalReads reads = ready.iterator().next();
      ready.remove(reads);
      WaitingRead read = reads.waiting.remove();
      if (!read.callContext().isFinished()) {
        Permit permit = new Permit(reads);
        read.callContext().setFinishListener(permit);
        read.permit().complete(permit);
      }
      addIfReady(reads);
    }
    isStarting = false;
  }

  private void addIfReady(PrincipalReads reads) {
    if (!reads.waiting.isEmpty() && reads.openCount < MAX_OPEN_COUNT_PER_PRINCIPAL) {
      ready.add(reads);
    }
  }

  /** Counts one open read until it is first run. */
  private final class Permit implements Runnable {
    private final PrincipalReads reads;
    private boolean isReleased;

    Permit(PrincipalReads reads) {
      this.reads = reads;
      reads.openCount++;
      openCount++;
    }

    @Override
    public void run() {
      if (!isReleased) {
        isReleased = true;
        reads.openCount--;
        openCount--;
        startReads(reads);
      }
    }
  }
}
