package io.kestrel.core.api.submission;

import io.kestrel.core.api.admission.AdmissionGate;
import io.kestrel.core.api.admission.Ticket;
import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.checkpoint.CheckpointCertifier;
import io.kestrel.core.api.session.ClientSession;
import io.kestrel.core.api.session.Principal;
import io.kestrel.core.deduplication.RequestKeyList;
import io.kestrel.core.deduplication.RequestKeys;
import io.kestrel.core.deduplication.TransferKeyTable;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.StagePort;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.runtime.LatencyHistogram;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The open Submit calls. A call waits for each key of its transfers, not for its request, because a
 * key may be recorded through any request: an earlier attempt, or one sent to another replica.
 */
public final class Submissions {
  static final int MAX_WAITING_TRANSFER_COUNT = 524_288;

  /** A request that repeats an ID has one wait for it, but stays in memory whole. */
  public static final int MAX_WAITING_BYTES = 64 << 20;

  private static final int SUBMISSION_OVERHEAD_BYTES = 256;

  /** Bounds the length of one ID's run of waits, which a look-up traverses. */
  static final int MAX_WAITS_PER_ID = 64;

  /** A request that was certified before a suspension or revocation has executed by then. */
  private static final long UNAUTHORIZED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A retry with a later expiry keeps its turn at the archive only for this long. */
  private static final long MAX_ARCHIVE_WAIT_MILLIS = TimeUnit.SECONDS.toMillis(30);

  private final class Submission extends RequestKeyList implements Ticket.Listener {
    final ClientSession session;
    final long callId;
    final Principal bank;
    final long arrivalNanos = scheduler.getMonotonicNanos();
    long lastQueuedPosition = Entry.NO_POSITION;
    @Nullable Ticket ticket;

    Submission(ClientSession session, long callId, Principal bank, Request request) {
      super(request);
      this.session = session;
      this.callId = callId;
      this.bank = bank;
    }

    @Override
    public void onAdmitted() {
      Request admitted = request;
      ordering.request(
          estimateBytes(admitted),
          (target, reply) -> target.submitRequest(admitted, reply),
          this::onResult);
    }

    @Override
    public void onRefused(Failure failure) {
      fail(this, failure);
    }

    void onResult(ApiToOrdering.SubmissionResult result) {
      switch (result) {
        case ApiToOrdering.SubmissionResult.Refused(Refusal refusal) ->
            fail(this, Failures.convertRefusal(refusal));
        case ApiToOrdering.SubmissionResult.Recorded(var positionsByKey) ->
            queueEarlierReceipts(positionsByKey);
      }
    }

    /**
     * A position beyond the view is valid too: its receipt waits for a checkpoint that covers it.
     */
    private void queueEarlierReceipts(Map<TransferKey, Long> positionsByKey) {
      long lifetimeMillis = request.getHeader().expiryMillis() - state.getChainTimeMillis();
      long deadlineNanos =
          scheduler.getMonotonicNanos()
              + TimeUnit.MILLISECONDS.toNanos(
                  Math.clamp(lifetimeMillis, 0, MAX_ARCHIVE_WAIT_MILLIS));
      positionsByKey.forEach(
          (key, position) -> {
            if (removeWait(key, this)) {
              queueReceipt(
                  position, () -> session.addEarlierReceipt(callId, position, deadlineNanos));
            }
          });
      session.resumeEarlierReceipts();
    }

    void queueNewReceipt(long position) {
      queueReceipt(position, () -> session.newReceipts.add(callId, position));
    }

    private void queueReceipt(long position, BooleanSupplier addToQueue) {
      // One entry usually answers both keys of a transfer.
      if (position != lastQueuedPosition && !addToQueue.getAsBoolean()) {
        session.outbox.closeSlowConsumer();
      }
      lastQueuedPosition = position;
    }
  }

  private final ExecutedState state;
  private final StagePort<ApiToOrdering> ordering;
  private final AdmissionGate gate;
  private final CheckpointCertifier certifier;
  private final Scheduler scheduler;
  private final LatencyHistogram commitLatency = new LatencyHistogram();
  private final TransferKeyTable<Submission> waits;
  private final Set<Submission> openSubmissions = new LinkedHashSet<>();
  private int waitingBytes;
  private long moveCount;

  public Submissions(
      ExecutedState state,
      StagePort<ApiToOrdering> ordering,
      AdmissionGate gate,
      CheckpointCertifier certifier,
      Environment environment) {
    this.state = state;
    this.ordering = ordering;
    this.gate = gate;
    this.certifier = certifier;
    this.scheduler = environment.scheduler();
    this.waits = new TransferKeyTable<>(environment.random().nextLong());
  }

  public LatencyHistogram.Totals getCommitLatency() {
    return commitLatency.getTotals();
  }

  public boolean hasOpenCalls() {
    return !openSubmissions.isEmpty();
  }

  public void submit(ClientSession session, ClientFrame frame) {
    Request request = Call.decodeField("request", frame.getSubmit().getRequest(), Request::decode);
    int bankId = request.getHeader().bankId();
    Principal bank = session.getPermissions().requireBank(bankId);
    Failure refusal =
        LedgerLookups.findWriteRefusal(state.getLedger(), bankId, state.getClusterId());
    if (refusal != null) {
      throw new CallException(refusal);
    }
    gate.checkShare(session, request, frame.getSubmit().getAcceptsShare());
    if (waits.getRowCount() + request.getTransferCount() > MAX_WAITING_TRANSFER_COUNT
        || waitingBytes + estimateBytes(request) > MAX_WAITING_BYTES) {
      throw new CallException(
          ErrorCode.OVERLOADED,
          "this replica has waitingTransferCount=%d waitingBytes=%d, and admits at most %d and %d; retry later"
              .formatted(
                  waits.getRowCount(),
                  waitingBytes,
                  MAX_WAITING_TRANSFER_COUNT,
                  MAX_WAITING_BYTES));
    }
    // The port also holds the requests of calls that have ended.
    state.requireResponsiveOrdering(ordering);
    bank.addWaitingTransfers(request.getTransferCount());
    Submission submission = new Submission(session, frame.getCallId(), bank, request);
    if (!Call.changeReplicaState(() -> openSubmission(submission))) {
      fail(
          submission,
          Failures.create(
              ErrorCode.QUOTA_EXCEEDED,
              "a transfer ID is in %d open submissions already; wait for their answers"
                  .formatted(MAX_WAITS_PER_ID)));
    }
  }

  /** Returns false, and offers nothing, if an ID exceeds its limit of waits. */
  private boolean openSubmission(Submission submission) {
    waitingBytes += estimateBytes(submission.request);
    // The waits come first: an ID that the pool's look-up misses is in a later view.
    if (!addWaits(submission)) {
      return false;
    }
    certifier.expectDemand();
    submission.ticket = gate.offer(submission.request, submission);
    return true;
  }

  /** Queues the receipts of one batch of this replica's own cluster. */
  public void onOwnBatchExecuted(Payload payload, long firstPosition) {
    if (waits.getRowCount() > 0) {
      RequestKeys.forEachNewKey(
          payload,
          request -> waits.prefetchSlots(new RequestKeyList(request), request.getTransferCount()),
          (bankId, idHigh, idLow, entryOffset) -> {
            if (waits.mayContain(bankId, idHigh, idLow)) {
              onTransferRecorded(
                  new TransferKey(bankId, idHigh, idLow), firstPosition + entryOffset);
            }
          });
    }
  }

  /** Ends the calls whose requests no batch after {@code executedTimeMillis} may include. */
  public void failExpired(long executedTimeMillis) {
    failIf(
        submission ->
            submission.request.getHeader().expiryMillis() < executedTimeMillis
                || submission.session.outbox.isClosed(),
        Failures.create(
            ErrorCode.EXPIRED,
            "the request expired before chain time %d; look up its IDs, or submit them again"
                .formatted(executedTimeMillis)));
  }

  /**
   * Ends the calls of suspended or moved banks and of revoked keys, whose requests the pool has
   * dropped.
   */
  public void failUnauthorized() {
    if (moveCount != state.getLedger().getMoveCount()) {
      moveCount = state.getLedger().getMoveCount();
      failIf(
          submission -> state.getLedger().isVoid(submission.request),
          Failures.create(
              ErrorCode.BEHIND,
              "the bank has moved while the request waited; submit the same IDs at its new home"));
    }
    long lastArrivalNanos = scheduler.getMonotonicNanos() - UNAUTHORIZED_TIMEOUT_NANOS;
    for (Submission submission :
        openSubmissions.stream().takeWhile(open -> open.arrivalNanos < lastArrivalNanos).toList()) {
      RequestHeader header = submission.request.getHeader();
      Bank bank = state.getLedger().findBank(header.bankId());
      if (bank != null && (bank.suspended() || bank.isKeyRevoked(header.keyId()))) {
        fail(
            submission,
            Failures.create(
                bank.suspended() ? ErrorCode.BANK_SUSPENDED : ErrorCode.KEY_REVOKED,
                "bankId=%d keyId=%d lost its right to submit while the request waited; look up its IDs"
                    .formatted(header.bankId(), header.keyId())));
      }
    }
  }

  /** Ends all calls, because the skipped batches may have recorded their IDs. */
  public void onCutsSkipped() {
    failIf(
        _ -> true,
        Failures.create(
            ErrorCode.CATCHING_UP,
            "this replica installed a snapshot, or skipped cuts; submit the same IDs again"));
  }

  /** Adds one wait per distinct ID, and returns whether each ID is within its limit. */
  private boolean addWaits(Submission submission) {
    Request request = submission.request;
    boolean withinLimit = true;
    waits.prefetchSlots(submission, request.getTransferCount());
    for (int index = 0; index < request.getTransferCount(); index++) {
      for (int keyIndex = 0; keyIndex < request.getKeyCount(index); keyIndex++) {
        int listIndex = RequestKeyList.getListIndex(index, keyIndex);
        withinLimit &=
            waits.addIfAbsent(submission, listIndex)
                || addFurtherWait(submission, request.getTransferKey(index, keyIndex), listIndex);
      }
    }
    openSubmissions.add(submission);
    return withinLimit;
  }

  private boolean addFurtherWait(Submission submission, TransferKey key, int listIndex) {
    int otherCount = 0;
    for (int slot = waits.findSlot(key);
        slot != TransferKeyTable.NO_SLOT;
        slot = waits.findNextSlot(key, slot)) {
      if (waits.getList(slot).equals(submission)) {
        return true;
      }
      otherCount++;
    }
    waits.addKey(submission, listIndex);
    return otherCount < MAX_WAITS_PER_ID;
  }

  private void onTransferRecorded(TransferKey key, long position) {
    for (int slot = waits.findSlot(key);
        slot != TransferKeyTable.NO_SLOT;
        slot = waits.findSlot(key)) {
      Submission submission = waits.getList(slot);
      waits.removeSlot(slot);
      onWaitRemoved(submission, /* isRecorded= */ true);
      if (submission.getRowCount() == 0) {
        commitLatency.addDuration(scheduler.getMonotonicNanos() - submission.arrivalNanos);
      }
      submission.queueNewReceipt(position);
      submission.session.newReceipts.resume();
    }
  }

  /** Returns whether {@code submission} was still waiting for {@code key}. */
  private boolean removeWait(TransferKey key, Submission submission) {
    boolean found = waits.removeKey(submission, key);
    if (found) {
      onWaitRemoved(submission, /* isRecorded= */ false);
    }
    return found;
  }

  private void onWaitRemoved(Submission submission, boolean isRecorded) {
    if (submission.getRowCount() == 0) {
      // The whole request stays in memory until its last transfer is answered.
      submission.bank.removeWaitingTransfers(submission.request.getTransferCount());
      waitingBytes -= estimateBytes(submission.request);
      openSubmissions.remove(submission);
      if (submission.ticket != null) {
        gate.closeTicket(submission.ticket, isRecorded);
      }
    }
  }

  private static int estimateBytes(Request request) {
    return request.getSizeBytes() + SUBMISSION_OVERHEAD_BYTES;
  }

  private void failIf(Predicate<Submission> condition, Failure failure) {
    for (Submission submission : openSubmissions.stream().filter(condition).toList()) {
      fail(submission, failure);
    }
  }

  private void fail(Submission submission, Failure failure) {
    if (submission.getRowCount() > 0) {
      for (TransferKey key : RequestKeys.listKeys(submission.request)) {
        var _ = removeWait(key, submission);
      }
      submission.session.outbox.sendFailure(submission.callId, failure);
    }
  }
}
