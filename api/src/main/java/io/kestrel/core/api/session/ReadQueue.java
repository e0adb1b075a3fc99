package io.kestrel.core.api.session;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.Outbox;
import io.kestrel.core.api.call.ReadQuota;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Runs a few of one session's reads at a time, and only while the client takes their answers. Each
 * quota has a queue of its own, so no bank waits for another that shares the session.
 */
public final class ReadQueue {
  static final int MAX_ACTIVE_COUNT = 16;
  static final int MAX_QUEUED_COUNT = 1024;

  private record QueuedRead(Call call, Runnable firstStep) {}

  private final Outbox outbox;
  private final Map<ReadQuota, QuotaQueue> queues = new LinkedHashMap<>();

  ReadQueue(Outbox outbox) {
    this.outbox = outbox;
  }

  public void addRead(Call call, Runnable firstStep) {
    queues
        .computeIfAbsent(call.getQuota(), QuotaQueue::new)
        .addRead(new QueuedRead(call, firstStep));
  }

  void resume() {
    List.copyOf(queues.values()).forEach(QuotaQueue::run);
  }

  /** Fails the reads of the quotas that match, and so releases their memory. */
  void failReads(Predicate<ReadQuota> condition, Failure failure) {
    for (QuotaQueue queue : List.copyOf(queues.values())) {
      if (condition.test(queue.quota)) {
        List<Call> calls = new ArrayList<>(queue.activeCalls);
        // A command can revoke the key that submits it, and its entry is still the answer.
        calls.removeIf(call -> call.getFrame().hasSubmitCommand() && !outbox.isClosed());
        queue.waitingReads.forEach(read -> calls.add(read.call()));
        queue.waitingReads.clear();
        calls.forEach(call -> call.fail(failure));
      }
    }
  }

  private final class QuotaQueue implements Runnable {
    private final ReadQuota quota;
    private final Deque<QueuedRead> waitingReads = new ArrayDeque<>(1);
    private final List<Call> activeCalls = new ArrayList<>(1);
    private boolean isRunning;

    QuotaQueue(ReadQuota quota) {
      this.quota = quota;
    }

    void addRead(QueuedRead read) {
      if (waitingReads.size() == MAX_QUEUED_COUNT) {
        throw new CallException(
            ErrorCode.OVERLOADED,
            "the session has its limit of "
                + MAX_QUEUED_COUNT
                + " waiting reads of this principal; retry later");
      }
      quota.holdCall(read.call());
      read.call().setOnFinished(() -> removeCall(read.call()));
      waitingReads.add(read);
      run();
    }

    /** Starts as many waiting reads as the limits allow. */
    @Override
    public void run() {
      // A read that finishes at once calls back into this method; the outer loop continues for it.
      if (isRunning) {
        return;
      }
      isRunning = true;
      while (activeCalls.size() < MAX_ACTIVE_COUNT
          && !waitingReads.isEmpty()
          && outbox.isWritable()
          && quota.tryStartRead(this)) {
        QueuedRead read = waitingReads.remove();
        activeCalls.add(read.call());
        read.call().runStep(read.firstStep());
      }
      isRunning = false;
      if (activeCalls.isEmpty() && waitingReads.isEmpty()) {
        queues.remove(quota, this);
      }
    }

    private void removeCall(Call call) {
      quota.releaseCall(call);
      activeCalls.remove(call);
      run();
    }
  }
}
