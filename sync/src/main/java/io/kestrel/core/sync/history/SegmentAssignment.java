package io.kestrel.core.sync.history;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Divides a gap that a whole region has among its voters, so that each segment crosses the
 * wide-area links once. A voter first fetches the segments that are assigned to it, and then each
 * other segment from its assignee. The assignment expires if the assignees do not deliver.
 */
final class SegmentAssignment {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final List<PublicKey> assignees;
  private final PublicKey identityKey;
  private final int segmentEntryCount;
  private final Scheduler scheduler;
  private final long startNanos;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private long progressNanos;

  SegmentAssignment(
      List<PublicKey> assignees,
      PublicKey identityKey,
      int segmentEntryCount,
      Scheduler scheduler) {
    this.assignees = assignees;
    this.identityKey = identityKey;
    this.segmentEntryCount = segmentEntryCount;
    this.scheduler = scheduler;
    this.startNanos = scheduler.getMonotonicNanos();
    this.progressNanos = startNanos;
  }

  int getAssigneeCount() {
    return assignees.size();
  }

  PublicKey getAssignee(PositionRange range) {
    return assignees.get((int) (range.start() / segmentEntryCount % assignees.size()));
  }

  boolean isAssignedHere(PositionRange range) {
    return getAssignee(range).equals(identityKey);
  }

  /** Returns the other voters to which any of {@code ranges} is assigned, in a stable order. */
  List<PublicKey> listOtherAssignees(Collection<PositionRange> ranges) {
    return ranges.stream()
        .map(this::getAssignee)
        .filter(assignee -> !assignee.equals(identityKey))
        .distinct()
        .limit(assignees.size() - (assignees.contains(identityKey) ? 1L : 0L))
        .sorted()
        .toList();
  }

  /**
   * Notes that a prefix of {@code range} is stored. The others may need as long as this replica for
   * their segments. Their deliveries count only while more of them remain than could all be liars.
   */
  void recordStored(PositionRange range, boolean isWhole, Collection<PositionRange> remaining) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (isAssignedHere(range)) {
      timeoutNanos = Math.min(MIN_TIMEOUT_NANOS + nowNanos - startNanos, MAX_TIMEOUT_NANOS);
      progressNanos = nowNanos;
    } else if (isWhole
        && listOtherAssignees(remaining).size()
            > Configuration.computeFaultTolerance(assignees.size() + 1)) {
      progressNanos = nowNanos;
    }
  }

  boolean hasExpired() {
    return scheduler.getMonotonicNanos() - progressNanos > timeoutNanos;
  }
}
