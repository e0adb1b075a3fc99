package io.kestrel.client.internal.submission;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.StatisticsCollector;
import io.kestrel.client.internal.read.RangeReceipt;
import io.kestrel.client.internal.session.Attempt;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.FailureTally;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.ReplicaSelector;
import io.kestrel.client.internal.session.RetryBudget.CallKind;
import io.kestrel.client.internal.session.Router;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.Submit;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestCost;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A signed request that has been sent, or waits for the sync of its IDs. Any replica that saw it
 * can have it recorded until chain time passes its expiry, so no replica's refusal ends it. It ends
 * by receipts, by a proof of absence ({@link RequestResolver}), or as unknown at its deadline.
 * Every retry sends the same bytes.
 */
final class SentRequest {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int MAX_BACKOFF_DOUBLINGS = 3;
  private static final int MAX_SKIPPED_TRANSFER_COUNT = 4;

  /** A replica's pool drops a request after this time without an answer, as in an outage. */
  private static final long POOL_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An overloaded voter admits a request within 3 s, or fails it. A resend would only wait too. */
  private static final long MAX_ADMISSION_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(3_500);

  private final Scheduler scheduler;
  private final StatisticsCollector statistics;
  private final PaymentFollower follower;
  private final Consumer<SentRequest> finishListener;
  private final BankQueue bank;
  private final ClusterSession session;
  private final Request request;
  private List<Submission> submissions;
  private final List<SubmitAttempt> attempts = new ArrayList<>(1);

  private final BankAllowance allowance;
  private final int cost;
  private final long signedNanos;

  private int sendCount;
  private int failureCount;
  private long lastSendNanos;
  private long nextSendNanos;
  private long nextDeadlineNanos;

  /** All submissions below this index are finished. */
  private int firstOpenIndex;

  private boolean isFinished;

  /** Whether the latest attempt was a resend that used the {@code RetryBudget}. */
  private boolean hasBudgetedResend;

  /** The voter whose share the request uses; null after its expiry or its end. */
  private @Nullable ReplicaLink chargedLink;

  private @Nullable SubmissionIndex index;
  private @Nullable FailureTally failures;
  private @Nullable Failure lastFailure;

  /** The permanent failure that f + 1 voters reported; sending again is then pointless. */
  private @Nullable Failure rejection;

  SentRequest(
      Scheduler scheduler,
      StatisticsCollector statistics,
      PaymentFollower follower,
      Consumer<SentRequest> finishListener,
      ClusterSession session,
      ReplicaLink link,
      Request request,
      List<Submission> submissions) {
    this.scheduler = scheduler;
    this.statistics = statistics;
    this.follower = follower;
    this.finishListener = finishListener;
    this.bank = submissions.get(0).getBank();
    this.session = session;
    this.request = request;
    this.submissions = submissions;
    this.signedNanos = scheduler.getMonotonicNanos();
    this.nextDeadlineNanos = signedNanos;
    this.allowance = bank.getAllowance(RequestCost.answersReservations(request));
    this.cost = RequestCost.computeCost(request);
    chargeShare(link);
  }

  BankQueue getBank() {
    return bank;
  }

  ClusterSession getSession() {
    return session;
  }

  long getSignedNanos() {
    return signedNanos;
  }

  long getExpiryMillis() {
    return request.getHeader().expiryMillis();
  }

  int getHomeGeneration() {
    return request.getHeader().getHomeGeneration();
  }

  boolean isFinished() {
    return isFinished;
  }

  List<Submission> listOpenSubmissions() {
    return submissions.stream().filter(submission -> !submission.isFinished()).toList();
  }

  /** Returns whether a correct voter expects another version of the request. */
  boolean hasWrongFormat() {
    return rejection != null
        && (rejection.getBankMigrated() || rejection.getCode() == ErrorCode.NOT_MIGRATED);
  }

  /** Returns why submissions that are proved absent after the expiry were not recorded. */
  Failure explainAbsence() {
    if (rejection != null) {
      return rejection;
    }
    return Failures.create(
        ErrorCode.EXPIRED,
        "the request expired at expiryMillis=%d%s"
            .formatted(getExpiryMillis(), describeLastFailure()));
  }

  void sendTo(ReplicaLink link) {
    if (sendCount > 0) {
      statistics.countFailover();
    } else {
      session.getRetryBudget().recordFirstAttempt(CallKind.REQUEST);
    }
    if (chargedLink != null && !chargedLink.equals(link)) {
      chargeShare(link);
    }
    if (attempts.size() == MAX_ATTEMPT_COUNT) {
      attempts.remove(0).close();
    }
    int timeoutCount = Math.min(Math.max(sendCount - failureCount, 0), MAX_BACKOFF_DOUBLINGS);
    // Up to f voters in a row may withhold, so the first retries keep the short timeout.
    long timeoutNanos = session.getSelector().getFailoverNanos() << Math.max(timeoutCount - 1, 0);
    lastSendNanos = scheduler.getMonotonicNanos();
    nextSendNanos = lastSendNanos + timeoutNanos;
    sendCount++;
    SubmitAttempt attempt = new SubmitAttempt(link, /* isFirst= */ sendCount == 1);
    attempts.add(attempt);
    Submit.Builder submit =
        Submit.newBuilder().setRequest(FrameBytes.encode(request)).setAcceptsShare(true);
    attempt.start(bank.getPrincipal(), ClientFrame.newBuilder().setSubmit(submit));
  }

  /**
   * Sends the request to the next voter if the latest attempt has failed or timed out, or if that
   * attempt's voter has stopped sending even its periodic state.
   */
  void resendIfDue(long nowNanos) {
    if (sendCount == 0) {
      return;
    }
    SubmitAttempt lastAttempt = attempts.get(attempts.size() - 1);
    ReplicaLink lastLink = lastAttempt.getLink();
    if (sendCount == 1 && lastAttempt.isOpen()) {
      lastLink.onRequestOpen();
    }
    ReplicaSelector selector = session.getSelector();
    boolean isQueued =
        lastAttempt.isOpen()
            && nowNanos - lastSendNanos < MAX_ADMISSION_WAIT_NANOS
            && mayBeQueued(lastLink);
    boolean isDue = (nowNanos - nextSendNanos >= 0 && !isQueued) || !lastLink.isResponsive();
    if (rejection != null || !isDue || !session.isWritable()) {
      return;
    }
    int spreadIndex = bank.getSpreadIndex();
    ReplicaLink link = selector.selectForWrite(spreadIndex, sendCount);
    if (link != null && link.equals(lastLink)) {
      link = selector.selectForWrite(spreadIndex, sendCount + 1);
    }
    if (link != null && selector.isOverloaded()) {
      link = selectUntriedVoter(link, nowNanos);
    }
    if (link == null) {
      return;
    }
    boolean isExempt =
        isLeavingFailedVoter(lastAttempt) || nowNanos - lastSendNanos >= POOL_RETENTION_NANOS;
    if (isExempt || session.getRetryBudget().tryAcquire(CallKind.REQUEST)) {
      hasBudgetedResend = !isExempt;
      if (hasBudgetedResend && sendCount == 1 && lastAttempt.isOpen()) {
        selector.recordTimeout(lastLink);
      }
      sendTo(link);
    }
  }

  /**
   * A voter that drops a request can answer as soon as the resend is ordered, and so avoid a
   * penalty. That resend was needed if it and a later request both took no unusual time.
   */
  private void recordCompletion() {
    ReplicaSelector selector = session.getSelector();
    if (sendCount == 1) {
      selector.recordPromptReceipt(signedNanos);
    } else if (hasBudgetedResend
        && scheduler.getMonotonicNanos() - nextSendNanos < 0
        && selector.hasPromptReceiptSince(signedNanos)
        && !selector.isOverloaded()) {
      session.getRetryBudget().refundRetries(CallKind.REQUEST, 1);
    }
  }

  /** Returns the one with the most room among {@code nextLink} and the f voters after it. */
  private ReplicaLink selectUntriedVoter(ReplicaLink nextLink, long nowNanos) {
    ReplicaLink bestLink = nextLink;
    for (int offset = 1; offset < session.getConfiguration().getWeakQuorumSize(); offset++) {
      ReplicaLink link =
          session.getSelector().selectForWrite(bank.getSpreadIndex(), sendCount + offset);
      if (link != null
          && attempts.stream().noneMatch(attempt -> attempt.getLink().equals(link))
          && allowance.computeRoom(link, nowNanos) > allowance.computeRoom(bestLink, nowNanos)) {
        bestLink = link;
      }
    }
    return bestLink;
  }

  /**
   * When many requests time out together, the cluster is usually slow, and sending all again would
   * add to its load. A few show whether their voter is at fault; its penalty releases the rest.
   */
  private boolean isLeavingFailedVoter(SubmitAttempt lastAttempt) {
    int weakQuorumSize = session.getConfiguration().getWeakQuorumSize();
    if (!lastAttempt.isOpen()) {
      // More than f voters that report an overload have not all failed.
      return failureCount < weakQuorumSize
          || lastFailure == null
          || !Failures.isOverload(lastFailure);
    }
    return session.getSelector().isSuspected(lastAttempt.getLink())
        && attempts.stream().filter(Attempt::isOpen).count() < weakQuorumSize;
  }

  /** In an overload the voters' queues differ, so a late receipt shows no fault. */
  private boolean mayBeQueued(ReplicaLink link) {
    return link.hasShare() && session.getSelector().isOverloaded();
  }

  private void chargeShare(ReplicaLink link) {
    releaseShare();
    chargedLink = link;
    allowance.addRequest(link, cost, request.getTransferCount());
  }

  /** Reports that a request which was signed clearly later has its outcome. */
  void onOvertaken() {
    if (sendCount == 1 && attempts.get(0).isOpen() && !mayBeQueued(attempts.get(0).getLink())) {
      attempts.get(0).getLink().onOvertaken();
    }
  }

  /** Ends the submissions whose deadline has passed as unknown. */
  void expireDeadlines(long nowNanos) {
    if (nowNanos - nextDeadlineNanos < 0) {
      return;
    }
    long minRemainingNanos = Long.MAX_VALUE / 2;
    for (Submission submission : submissions) {
      long remainingNanos = submission.getRemainingNanos(nowNanos);
      if (remainingNanos > 0) {
        minRemainingNanos = Math.min(minRemainingNanos, remainingNanos);
      } else if (!submission.isFinished()) {
        submission.finish(
            new Outcome.Unknown("no receipt before the deadline" + describeLastFailure()));
      }
    }
    nextDeadlineNanos = nowNanos + minRemainingNanos;
    finishIfComplete();
  }

  /** Ends the open submissions as unknown. */
  void completeAsUnknown(String cause) {
    Outcome unknown = new Outcome.Unknown(cause);
    submissions.forEach(submission -> submission.finish(unknown));
    finish();
  }

  /** Gives up {@code absent}, which this request can no longer record. */
  void removeSubmissions(Set<Submission> absent) {
    submissions = submissions.stream().filter(submission -> !absent.contains(submission)).toList();
    firstOpenIndex = 0;
    index = null;
  }

  void finishIfComplete() {
    if (isComplete()) {
      finish();
    }
  }

  /** Stops tracking the request, and leaves its open submissions to the caller. */
  void finish() {
    attempts.forEach(Attempt::close);
    markFinished();
  }

  /** Stops using the bank's share, and returns whether the request has used it until now. */
  boolean releaseShare() {
    if (chargedLink == null) {
      return false;
    }
    allowance.removeRequest(chargedLink, cost, request.getTransferCount());
    chargedLink = null;
    return true;
  }

  private void markFinished() {
    if (!isFinished) {
      isFinished = true;
      releaseShare();
      finishListener.accept(this);
    }
  }

  private boolean isComplete() {
    while (firstOpenIndex < submissions.size() && submissions.get(firstOpenIndex).isFinished()) {
      firstOpenIndex++;
    }
    return firstOpenIndex == submissions.size();
  }

  private String describeLastFailure() {
    return lastFailure == null ? "" : " (last failure: " + Failures.describe(lastFailure) + ")";
  }

  private void acceptReceipt(Receipt receipt) {
    finishExactMatches(receipt);
    if (isComplete()) {
      return;
    }
    if (index == null) {
      index = new SubmissionIndex(bank.getBankId(), submissions, follower);
    }
    EntryReceipt.listEntries(receipt).forEach(index::acceptEntry);
  }

  /**
   * Handles the usual entries without decoding them: this request's transfers in their order, less
   * a few that were recorded before.
   */
  private void finishExactMatches(Receipt receipt) {
    if (submissions.size() != request.getTransferCount()) {
      return;
    }
    RangeReceipt sharedProof = new RangeReceipt(receipt);
    List<byte[]> entries = receipt.range().entries();
    int nextIndex = firstOpenIndex;
    for (int offset = 0; offset < entries.size(); offset++) {
      int endIndex = Math.min(nextIndex + MAX_SKIPPED_TRANSFER_COUNT + 1, submissions.size());
      for (int transferIndex = nextIndex; transferIndex < endIndex; transferIndex++) {
        if (recordsTransfer(entries.get(offset), transferIndex)) {
          Submission submission = submissions.get(transferIndex);
          submission.finish(
              submission.checkFormerKeys(
                  new Outcome.Saved(new TransferReceipt(sharedProof, offset))));
          nextIndex = transferIndex + 1;
          break;
        }
      }
    }
  }

  /** Returns whether {@code entry} has the same bytes as a transfer, and records all its keys. */
  private boolean recordsTransfer(byte[] entry, int transferIndex) {
    if (EntryLayout.getKind(entry) != EntryKind.TRANSFER
        || EntryLayout.getBankId(entry) != bank.getBankId()
        || EntryLayout.getResult(entry, 0).getDuplicateKeyIndex() != Transfer.NO_KEY
        || EntryKeys.getKeyCount(entry, 0) == 0) {
      return false;
    }
    byte[] buffer = request.getBuffer();
    int start = request.getTransferOffset(transferIndex);
    int end = start + TransferLayout.getSize(buffer, start);
    int entryStart = EntryLayout.getTransferOffset(entry);
    int entryEnd = entryStart + TransferLayout.getSize(entry, entryStart);
    return Arrays.equals(buffer, start, end, entry, entryStart, entryEnd);
  }

  private void handleFailure(SubmitAttempt attempt, Failure failure) {
    lastFailure = failure;
    if (failures == null) {
      failures = new FailureTally();
    }
    if (rejection == null && failures.addFailure(session, attempt.getLink(), failure)) {
      rejection = failure;
      if (hasWrongFormat()) {
        bank.setMigrationHint(failure.getBankMigrated());
      } else if (failure.getCode() != ErrorCode.EXPIRED) {
        bank.resetAdmission();
      }
    }
    if (!attempt.equals(attempts.get(attempts.size() - 1))) {
      return;
    }
    // The first retry is immediate, unless it would add to an overload.
    long nowNanos = scheduler.getMonotonicNanos();
    long backoffNanos = (Router.TICK_NANOS / 2) << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS);
    nextSendNanos =
        nowNanos + (failureCount == 0 && !Failures.isOverload(failure) ? 0 : backoffNanos);
    failureCount++;
    resendIfDue(nowNanos);
  }

  private final class SubmitAttempt extends Attempt {
    private final boolean isFirst;

    SubmitAttempt(ReplicaLink link, boolean isFirst) {
      super(scheduler, link);
      this.isFirst = isFirst;
    }

    @Override
    public void onEntries(Receipt receipt) {
      if (isFinished) {
        closeAnswered();
        return;
      }
      acceptReceipt(receipt);
      if (isComplete()) {
        closeAnswered();
        closeOthers(attempts);
        recordCompletion();
        markFinished();
      }
    }

    /** A later attempt may find its transfers recorded, so its duration is no latency sample. */
    private void closeAnswered() {
      if (isFirst) {
        closeWithReceipt();
      } else {
        close();
      }
    }

    @Override
    public void onFailure(Failure failure) {
      close();
      if (!isFinished) {
        handleFailure(this, failure);
      }
    }
  }
}
