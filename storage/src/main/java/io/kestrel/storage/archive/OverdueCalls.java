package io.kestrel.storage.archive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/**
 * Calls that are blocked beyond their timeout, each in a thread. They limit further calls. Those on
 * a detached mount never end, so one trial is still allowed at a growing interval. Thread-safe.
 */
final class OverdueCalls {
  private static final Duration FIRST_TRIAL_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_DOUBLING_COUNT = 6;

  private final int maxCallCount;
  private final List<Future<?>> calls = new ArrayList<>();
  private long nextTrialNanos;

  OverdueCalls(int maxCallCount) {
    this.maxCallCount = maxCallCount;
  }

  synchronized boolean admitCall(long nowNanos) {
    calls.removeIf(Future::isDone);
    if (calls.size() < maxCallCount) {
      return true;
    }
    if (nowNanos - nextTrialNanos < 0) {
      return false;
    }
    scheduleTrial(nowNanos);
    return true;
  }

  synchronized void addCall(Future<?> call, long nowNanos) {
    calls.add(call);
    scheduleTrial(nowNanos);
  }

  synchronized void forgetCalls() {
    calls.clear();
  }

  private void scheduleTrial(long nowNanos) {
    int doublingCount = Math.clamp((long) calls.size() - maxCallCount, 0, MAX_DOUBLING_COUNT);
    nextTrialNanos = nowNanos + (FIRST_TRIAL_INTERVAL.toNanos() << doublingCount);
  }
}
