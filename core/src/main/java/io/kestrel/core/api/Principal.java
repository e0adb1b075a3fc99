package io.kestrel.core.api;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.function.Supplier;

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

  private static final int MAX_SHARED_READS_PER_SECOND = 1_000;

  /** Sending costs the replica thread about 2 ns per byte. */
  private static final int BANK_ANSWER_BYTES_PER_SECOND = 32 << 20;

  /** An auditor reads the whole ledger, and one session may carry the feeds of a region. */
  private static final int OTHER_ANSWER_BYTES_PER_SECOND = 128 << 20;

  /** The reads of this principal's data. */
  final ReadQuota ownReads;

  /** The reads that a connection makes for all its principals, some of which its writes need. */
  final ReadQuota sharedReads;

  /** Proves feeds and the receipts of retries, for the sessions that this principal holds. */
  final WorkerQueue pushes;

  final TokenBucket uselessCallBudget;

  private final String name;
  private final TokenBucket dryRunBytes;
  private final TokenBucket progressCalls;
  private int sessionCount;
  private int waitingTransferCount;

  Principal(Credential credential, CallMemory memory, Environment environment) {
    Scheduler scheduler = environment.scheduler();
    Supplier<WorkerQueue> createQueue =
        () ->
            credential instanceof Credential.BankCredential
                ? new WorkerQueue(1, BANK_ANSWER_BYTES_PER_SECOND, environment)
                : new WorkerQueue(2, OTHER_ANSWER_BYTES_PER_SECOND, environment);
    this.name = credential.getPrincipalName();
    this.ownReads =
        new ReadQuota(
            "the reads of " + name,
            MAX_READS_PER_SECOND,
            MAX_READS_PER_SECOND,
            createQueue.get(),
            memory,
            scheduler);
    this.sharedReads =
        new ReadQuota(
            "the shared reads of " + name,
            MAX_SHARED_READS_PER_SECOND,
            MAX_READS_PER_SECOND,
            createQueue.get(),
            memory,
            scheduler);
    this.pushes = new WorkerQueue(1, OTHER_ANSWER_BYTES_PER_SECOND, environment);
    this.uselessCallBudget = SessionTable.createUselessCallBudget(scheduler);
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

  String getName() {
    return name;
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
