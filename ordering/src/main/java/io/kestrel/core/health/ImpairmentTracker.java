package io.kestrel.core.health;

import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.function.BooleanSupplier;

/**
 * Decides whether this replica should drain because of its own symptoms. If most voters have
 * symptoms, their cause is shared, and a role would only move to another impaired voter.
 */
final class ImpairmentTracker {
  private static final long RETENTION_NANOS = TimingPolicy.DEFAULT.penaltyNanos();

  private final Scheduler scheduler;
  private final BooleanSupplier isMajorityImpaired;
  private long impairmentEndNanos = Long.MIN_VALUE;
  private boolean isConfirmed;

  ImpairmentTracker(Scheduler scheduler, BooleanSupplier isMajorityImpaired) {
    this.scheduler = scheduler;
    this.isMajorityImpaired = isMajorityImpaired;
  }

  /** Records a symptom. A voter that shares it reports that within {@code reportDelayNanos}. */
  void recordSymptom(long reportDelayNanos) {
    isConfirmed = shouldDrain();
    impairmentEndNanos = scheduler.getMonotonicNanos() + RETENTION_NANOS;
    scheduler.schedule(reportDelayNanos, () -> isConfirmed = !isMajorityImpaired.getAsBoolean());
  }

  boolean isImpaired() {
    return scheduler.getMonotonicNanos() < impairmentEndNanos;
  }

  boolean shouldDrain() {
    return isConfirmed && isImpaired();
  }
}
