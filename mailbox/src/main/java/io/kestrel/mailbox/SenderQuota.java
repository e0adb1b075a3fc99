package io.kestrel.mailbox;

import io.grpc.Status;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Limits the bytes that each bank stores per day (UTC). Instances add up their counts in the
 * database once a second, so a sender can exceed its quota by a second's traffic. Thread-safe.
 */
final class SenderQuota {
  private final long dailyLimitBytes;

  // Guarded by this.
  private final SortedMap<Integer, Long> unsavedBytesBySender = new TreeMap<>();
  private Map<Integer, Long> savedBytesBySender = Map.of();

  SenderQuota(long dailyLimitBytes) {
    this.dailyLimitBytes = dailyLimitBytes;
  }

  /** Throws StatusRuntimeException if {@code sizeBytes} would exceed the quota. */
  synchronized void chargeBytes(int bankId, long sizeBytes) {
    long usedBytes =
        savedBytesBySender.getOrDefault(bankId, 0L) + unsavedBytesBySender.getOrDefault(bankId, 0L);
    if (usedBytes + sizeBytes > dailyLimitBytes) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription(
              "bankId=%d has stored %d bytes today, and %d more exceed its quota of %d; ask the region's operators to raise --daily-quota-mib"
                  .formatted(bankId, usedBytes, sizeBytes, dailyLimitBytes))
          .asRuntimeException();
    }
    addBytes(bankId, sizeBytes);
  }

  /** A negative {@code sizeBytes} undoes the charge of a failed write. */
  synchronized void addBytes(int bankId, long sizeBytes) {
    unsavedBytesBySender.merge(
        bankId, sizeBytes, (first, second) -> first + second == 0 ? null : first + second);
  }

  /** One thread calls it at a time. */
  void saveUsage(MessageStore store) throws SQLException {
    SortedMap<Integer, Long> additions;
    synchronized (this) {
      additions = new TreeMap<>(unsavedBytesBySender);
    }
    Map<Integer, Long> totals =
        store.addUsage(LocalDate.now(ZoneOffset.UTC).toEpochDay(), additions);
    synchronized (this) {
      savedBytesBySender = totals;
      additions.forEach((bankId, sizeBytes) -> addBytes(bankId, -sizeBytes));
    }
  }
}
