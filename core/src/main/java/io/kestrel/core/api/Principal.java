package io.kestrel.core.api;

import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.runtime.Scheduler;

/** A bank, an auditor or an operator, with its use of this replica across all its sessions. */
final class Principal {
  static final int MAX_SESSION_COUNT = 32;
  static final int MAX_READS_PER_SECOND = 2_000;
  static final int MAX_WAITING_TRANSFER_COUNT = 131_072;
  static final int MAX_PROGRESS_CALLS_PER_SECOND = 1_000;

  /** Checking a command takes the replica thread up to 2.5 µs per byte, to validate its keys. */
  private static final int DRY_RUN_BYTES_PER_SECOND = 16 << 10;

  /** Stands for the work that a small command can cause, such as opening many accounts. */
  private static final int DRY_RUN_OVERHEAD_BYTES = 4 << 10;

  private final String name;
  private final TokenBucket reads;
  private final TokenBucket dryRunBytes;
  private final TokenBucket progressCalls;
  private int sessionCount;
  private int waitingTransferCount;

  Principal(String name, Scheduler scheduler) {
    this.name = name;
    this.reads = new TokenBucket(scheduler, MAX_READS_PER_SECOND);
    this.dryRunBytes = new TokenBucket(scheduler, DRY_RUN_BYTES_PER_SECOND);
    this.progressCalls = new TokenBucket(scheduler, MAX_PROGRESS_CALLS_PER_SECOND);
  }

  void addSession() {
    if (sessionCount == MAX_SESSION_COUNT) {
      throw createQuotaException("sessions", MAX_SESSION_COUNT);
    }
    sessionCount++;
  }

  void removeSession() {
    sessionCount--;
  }

  void countRead() {
    if (!reads.tryAcquire()) {
      throw createQuotaException("reads per second", MAX_READS_PER_SECOND);
    }
  }

  void countDryRun(int commandBytes) {
    if (dryRunBytes.getDelayNanos() > 0) {
      throw createQuotaException("bytes of dry runs per second", DRY_RUN_BYTES_PER_SECOND);
    }
    dryRunBytes.charge(commandBytes + DRY_RUN_OVERHEAD_BYTES);
  }

  void countProgressCall() {
    if (!progressCalls.tryAcquire()) {
      throw createQuotaException("ConfirmProgress calls per second", MAX_PROGRESS_CALLS_PER_SECOND);
    }
  }

  void addWaitingTransfers(int count) {
    if (waitingTransferCount + count > MAX_WAITING_TRANSFER_COUNT) {
      throw createQuotaException("transfers without a receipt", MAX_WAITING_TRANSFER_COUNT);
    }
    waitingTransferCount += count;
  }

  void removeWaitingTransfers(int count) {
    waitingTransferCount -= count;
  }

  private CallException createQuotaException(String resource, int limit) {
    return new CallException(
        ErrorCode.QUOTA_EXCEEDED,
        "%s has reached its limit of %d %s at this replica; retry later"
            .formatted(name, limit, resource));
  }
}
