package io.kestrel.core.api.session;

import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.CallMemory;
import io.kestrel.core.api.call.ReadQuota;
import io.kestrel.core.api.call.WorkerQueue;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A bank, an auditor or an operator, with its use of this replica across all its sessions. */
public final class Principal {
  /** Calls that fail or that no quota counts. One costs the API's thread about 5 µs per KiB. */
  private static final int WASTED_CALLS_PER_SECOND = 5_000;

  private static final long WASTED_CALL_BURST_NANOS = TimeUnit.SECONDS.toNanos(2);

  public static final int MAX_SESSION_COUNT = 32;
  static final int MAX_READS_PER_SECOND = 2_000;
  static final int MAX_WAITING_TRANSFER_COUNT = 131_072;
  static final int MAX_PROGRESS_CALLS_PER_SECOND = 1_000;

  /** Checking a command takes the API's thread up to 2.5 µs per byte, to validate its keys. */
  private static final int DRY_RUN_BYTES_PER_SECOND = 16 << 10;

  /** Stands for the work that a small command can cause, such as opening many accounts. */
  private static final int DRY_RUN_OVERHEAD_BYTES = 4 << 10;

  private static final int MAX_SHARED_READS_PER_SECOND = 1_000;

  /** Sending costs the API's thread about 2 ns per byte. */
  private static final int BANK_ANSWER_BYTES_PER_SECOND = 32 << 20;

  /** An auditor reads the whole ledger, and one session may carry the feeds of a region. */
  private static final int OTHER_ANSWER_BYTES_PER_SECOND = 128 << 20;

  /** The reads of this principal's data. */
  public final ReadQuota ownReads;

  /** The reads that a connection makes for all its principals, some of which its writes need. */
  public final ReadQuota sharedReads;

  /** Proves feeds and the receipts of retries, for the sessions that this principal holds. */
  final WorkerQueue pushes;

  public final TokenBucket wastedCallBudget;

  private final String name;
  private final TokenBucket dryRunBytes;
  private final TokenBucket progressCalls;
  private int sessionCount;
  private int waitingTransferCount;

  public Principal(Credential credential, CallMemory memory, Environment environment) {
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
    this.wastedCallBudget = createWastedCallBudget(scheduler);
    this.dryRunBytes = new TokenBucket(scheduler, DRY_RUN_BYTES_PER_SECOND);
    this.progressCalls = new TokenBucket(scheduler, MAX_PROGRESS_CALLS_PER_SECOND);
  }

  public boolean isAtSessionLimit() {
    return sessionCount == MAX_SESSION_COUNT;
  }

  void addSession() {
    if (isAtSessionLimit()) {
      throw createQuotaException("sessions", MAX_SESSION_COUNT);
    }
    sessionCount++;
  }

  void removeSession() {
    sessionCount--;
  }

  public String getName() {
    return name;
  }

  public void countDryRun(int commandBytes) {
    if (dryRunBytes.getDelayNanos() > 0) {
      throw createQuotaException("bytes of dry runs per second", DRY_RUN_BYTES_PER_SECOND);
    }
    dryRunBytes.charge(commandBytes + DRY_RUN_OVERHEAD_BYTES);
  }

  public void countProgressCall() {
    if (!progressCalls.tryAcquire()) {
      throw createQuotaException("ConfirmProgress calls per second", MAX_PROGRESS_CALLS_PER_SECOND);
    }
  }

  public void addWaitingTransfers(int count) {
    if (waitingTransferCount + count > MAX_WAITING_TRANSFER_COUNT) {
      throw createQuotaException("transfers without a receipt", MAX_WAITING_TRANSFER_COUNT);
    }
    waitingTransferCount += count;
  }

  public void removeWaitingTransfers(int count) {
    waitingTransferCount -= count;
  }

  private CallException createQuotaException(String resource, int limit) {
    return new CallException(
        ErrorCode.QUOTA_EXCEEDED,
        "%s has reached its limit of %d %s at this replica; retry later"
            .formatted(name, limit, resource));
  }

  public static TokenBucket createWastedCallBudget(Scheduler scheduler) {
    return new TokenBucket(scheduler, WASTED_CALLS_PER_SECOND, WASTED_CALL_BURST_NANOS);
  }
}
