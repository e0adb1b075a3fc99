package io.kestrel.core.pool;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Verifies bank signatures and looks up transfer IDs on workers, a group of requests per task. */
final class RequestChecker {
  /** About 0.7 ms of work: enough to pay for the hand-off, and small enough to spread a burst. */
  private static final int MAX_GROUP_SIZE = 16;

  /** Keeps the workers busy. Further requests wait where their order can still change. */
  private static final int MAX_RUNNING_GROUP_COUNT = 12;

  /**
   * The workers may also hold as many requests as they have checked in a period this long. They
   * would otherwise be idle while the replica thread executes a large cut.
   */
  private static final long THROUGHPUT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /**
   * A quarter of a peer's quota, so that one bank's flood leaves room for the peer's other banks.
   */
  private static final int MAX_FLOW_SIZE = 512;

  private final SigningContext signing;
  private final TransferIdIndex index;
  private final Scheduler scheduler;
  private final Workers workers;
  private final Consumer<List<PendingRequest>> onChecked;
  private final CheckQueue queue = new CheckQueue();
  private int runningGroupCount;
  private int runningRequestCount;

  /** The requests checked, each with a weight that decays in {@link #THROUGHPUT_PERIOD_NANOS}. */
  private double recentRequestCount;

  private long lastResultNanos;
  private boolean submitScheduled;

  private record Result(boolean[] signatureValid, long[] positions) {}

  RequestChecker(
      SigningContext signing,
      TransferIdIndex index,
      Scheduler scheduler,
      Workers workers,
      Consumer<List<PendingRequest>> onChecked) {
    this.signing = signing;
    this.index = index;
    this.scheduler = scheduler;
    this.workers = workers;
    this.onChecked = onChecked;
  }

  boolean isBacklogged(FairQuota.PeerOwner peer, Request request) {
    return queue.getFlowSize(peer, request) >= MAX_FLOW_SIZE;
  }

  void check(PendingRequest pending, boolean fromLeader) {
    queue.addRequest(pending, fromLeader);
    submitGroups(MAX_GROUP_SIZE);
    if (queue.getSize() > 0 && !submitScheduled) {
      submitScheduled = true;
      scheduler.schedule(
          0,
          () -> {
            submitScheduled = false;
            submitGroups(1);
          });
    }
  }

  int getQueueSize() {
    return queue.getSize();
  }

  private void submitGroups(int minQueueSize) {
    while (queue.getSize() >= minQueueSize
        && (runningGroupCount < MAX_RUNNING_GROUP_COUNT
            || runningRequestCount < recentRequestCount)) {
      List<PendingRequest> group = takeGroup();
      if (!group.isEmpty()) {
        runningGroupCount++;
        runningRequestCount += group.size();
        workers.submit(
            Workers.Pool.VERIFICATION,
            () -> checkOnWorker(group),
            result -> applyResult(group, result));
      }
    }
  }

  /** Skips the requests that have left the pool while they waited, unless a client waits too. */
  private List<PendingRequest> takeGroup() {
    List<PendingRequest> group = new ArrayList<>();
    while (queue.getSize() > 0 && group.size() < MAX_GROUP_SIZE) {
      PendingRequest pending = queue.takeRequest();
      if (pending.pooled || !pending.listeners.isEmpty()) {
        group.add(pending);
      }
    }
    return group;
  }

  private Result checkOnWorker(List<PendingRequest> requests) {
    boolean[] signatureValid = new boolean[requests.size()];
    List<TransferKey> keys = new ArrayList<>();
    for (int request = 0; request < signatureValid.length; request++) {
      PendingRequest pending = requests.get(request);
      signatureValid[request] = pending.request.isSignedBy(signing, pending.bankKey);
      keys.addAll(pending.keys);
    }
    return new Result(signatureValid, index.findPositions(keys));
  }

  private void applyResult(List<PendingRequest> requests, Result result) {

    long nowNanos = scheduler.getMonotonicNanos();
    recentRequestCount =
        requests.size()
            + recentRequestCount
                / (1 + (double) (nowNanos - lastResultNanos) / THROUGHPUT_PERIOD_NANOS);
    lastResultNanos = nowNanos;
    runningGroupCount--;
    runningRequestCount -= requests.size();
    submitGroups(1);
    int offset = 0;
    for (int request = 0; request < requests.size(); request++) {
      PendingRequest pending = requests.get(request);

      pending.positions =
          Arrays.copyOfRange(result.positions(), offset, offset + pending.keys.size());
      pending.state =
          result.signatureValid()[request]
              ? PendingRequest.State.VALID
              : PendingRequest.State.INVALID;
      offset += pending.keys.size();
    }
    onChecked.accept(requests);
  }
}
