package io.kestrel.client.internal.submission;

import io.kestrel.client.Outcome;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.FailoverCall;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.Router;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.RequestCost;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bank's key and its unsent transfers. Nothing in the queue has reached a replica, so all of it
 * can be refused without proof. To keep that true of a bank that the cluster would reject, its
 * first request waits until a voter has accepted its key for writes.
 */
public final class BankQueue {
  /** Longer than a change of leader or coordinator, so that only lasting overload is refused. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** Under lasting overload a longer queue saves no more transfers, and delays the recovery. */
  private static final long MAX_OVERLOAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** An overload has ended once the bank has not waited for its share for this long. */
  private static final long OVERLOAD_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The rejections that a later entry can end. */
  private static final Set<ErrorCode> REVERSIBLE_CODES =
      EnumSet.of(
          ErrorCode.WRONG_REGION,
          ErrorCode.UNKNOWN_BANK,
          ErrorCode.UNKNOWN_KEY,
          ErrorCode.NOT_MIGRATED);

  private final int bankId;
  private final Deque<Submission> submissions = new ArrayDeque<>();
  private final BankAllowance allowance = new BankAllowance(1);
  private final BankAllowance answerAllowance = new BankAllowance(RequestCost.ANSWER_SHARE_COUNT);

  /** Replaced by a key rotation, on any thread. */
  private volatile Principal principal;

  /** Set on any thread. */
  private volatile boolean isMigrationVerified;

  /** What voters have said. If it is wrong, they refuse the request, which is signed again. */
  private boolean migrationHint;

  /** Whether the genesis or f + 1 voters show that the bank started migrated. Set on any thread. */
  private volatile boolean hasStartedMigrated;

  private long minTimeoutNanos = Long.MAX_VALUE;

  /** How many of the newest submissions {@link #listAddedSubmissions} has not returned, at most. */
  private int addedCount;

  /** Whether a transfer has waited too long since the bank was last within its share. */
  private boolean isOverloaded;

  /** Whether an answer to a reservation may be queued behind another kind. */
  private boolean hasDelayedAnswers;

  private long lastBacklogNanos;
  private boolean isSuspended;
  private long suspensionNanos;
  private boolean isLingering;
  private long lingerStartNanos;

  // The session and the key of the latest admission check, and the check while it is running.
  private @Nullable ClusterSession checkedSession;
  private @Nullable Principal checkedPrincipal;
  private @Nullable CallContext runningCheck;

  public BankQueue(int bankId, Principal principal) {
    this.bankId = bankId;
    this.principal = principal;
  }

  public int getBankId() {
    return bankId;
  }

  BankAllowance getAllowance(boolean isForAnswers) {
    return isForAnswers ? answerAllowance : allowance;
  }

  /** Returns the index, in the order of preference, of the voter that gets the bank's requests. */
  int getSpreadIndex() {
    return principal.getSpreadIndex();
  }

  public Principal getPrincipal() {
    return principal;
  }

  public void setPrincipal(Principal newPrincipal) {
    principal = newPrincipal;
  }

  boolean isMigrated() {
    return isMigrationVerified || migrationHint;
  }

  public void markMigrationVerified() {
    isMigrationVerified = true;
  }

  void setMigrationHint(boolean isMigrated) {
    migrationHint = isMigrated;
  }

  public void markStartedMigrated() {
    hasStartedMigrated = true;
  }

  /** Returns whether the bank may have entries of a release before 0.4.0. */
  public boolean mayHaveHistory() {
    return !hasStartedMigrated;
  }

  /** Transfers that arrived during a look-up keep their linger time. Requires a transfer. */
  boolean canLingerBeforeHistoryCheck(int maxRequestSize) {
    return isLingering && isBlockedByHistoryCheck() && submissions.size() < maxRequestSize;
  }

  /** Requires a queue that is not empty. */
  boolean isBlockedByHistoryCheck() {
    return needsHistoryCheck(submissions.element());
  }

  List<Submission> listUncheckedSubmissions(int maxCount) {
    return submissions.stream().filter(this::needsHistoryCheck).limit(maxCount).toList();
  }

  private boolean needsHistoryCheck(Submission submission) {
    return mayHaveHistory() && !submission.isHistoryChecked();
  }

  void addSubmission(Submission submission) {
    hasDelayedAnswers |= isAnswer(submission) && !submissions.isEmpty();
    submissions.add(submission);
    addedCount = Math.min(addedCount + 1, submissions.size());
    minTimeoutNanos = Math.min(minTimeoutNanos, submission.getTimeoutNanos());
  }

  /** Returns a submission to the queue, ahead of the newer ones. */
  void requeueSubmission(Submission submission) {
    submissions.addFirst(submission);
  }

  /** Returns the queued submissions without a wait counter that were added since the last call. */
  List<Submission> listAddedSubmissions() {
    List<Submission> added = new ArrayList<>();
    Iterator<Submission> newestFirst = submissions.descendingIterator();
    for (; addedCount > 0 && newestFirst.hasNext(); addedCount--) {
      added.add(newestFirst.next());
    }
    added.removeIf(submission -> !submission.getWaitCounters().isEmpty());
    return added;
  }

  /** Returns what {@link #takeRequest} may take now, or null. In an overload, answers go first. */
  BankAllowance.@Nullable Grant findGrant(
      ClusterSession session, ReplicaLink usualLink, int maxCount, long nowNanos) {
    int answerCount = usualLink.hasShare() ? prioritizeAnswers(maxCount) : 0;
    return getAllowance(answerCount > 0)
        .findGrant(
            session,
            usualLink,
            getSpreadIndex(),
            answerCount > 0 ? answerCount : maxCount,
            nowNanos);
  }

  /**
   * Moves the answers to reservations ahead of the other submissions, and returns their number, up
   * to {@code maxCount}.
   */
  private int prioritizeAnswers(int maxCount) {
    if (hasDelayedAnswers) {
      hasDelayedAnswers = false;
      List<Submission> answers = takeSubmissionsIf(BankQueue::isAnswer);
      for (int index = answers.size() - 1; index >= 0; index--) {
        submissions.addFirst(answers.get(index));
      }
      addedCount = submissions.size();
    }
    return (int) submissions.stream().limit(maxCount).takeWhile(BankQueue::isAnswer).count();
  }

  private static boolean isAnswer(Submission submission) {
    return submission.getTransfer().getKind().isSubmittedByPayee();
  }

  int getSize() {
    return submissions.size();
  }

  /**
   * Takes the oldest submission and, if it can share a request, the others among the oldest {@code
   * maxCount} that can share it. The rest stay queued, so that they do not split the request
   * (journal/settlement-load.md). Requires a queue that is not empty.
   */
  List<Submission> takeRequest(int maxCount) {
    List<Submission> taken = new ArrayList<>();
    Deque<Submission> skipped = new ArrayDeque<>(0);
    while (taken.size() + skipped.size() < maxCount && !submissions.isEmpty()) {
      TransferKind kind = submissions.element().getTransfer().getKind();
      if (isBlockedByHistoryCheck()
          || kind == TransferKind.MIGRATION
          || (taken.isEmpty() && !sharesRequest(kind))) {
        break;
      }
      boolean isTaken =
          taken.isEmpty() || canShareRequest(taken.get(0).getTransfer().getKind(), kind);
      (isTaken ? taken : skipped).add(submissions.remove());
    }
    skipped.descendingIterator().forEachRemaining(submissions::addFirst);
    return taken.isEmpty() ? takeSubmissions(1) : taken;
  }

  List<Submission> takeSubmissionsIf(Predicate<Submission> condition) {
    List<Submission> taken = submissions.stream().filter(condition).toList();
    submissions.removeIf(condition);
    return taken;
  }

  private List<Submission> takeSubmissions(int maxCount) {
    int count = Math.min(maxCount, submissions.size());
    List<Submission> taken = new ArrayList<>(count);
    while (taken.size() < count) {
      taken.add(submissions.remove());
    }
    return taken;
  }

  void recordSuspension(long nowNanos) {
    suspensionNanos = isSuspended ? suspensionNanos : nowNanos;
    isSuspended = true;
  }

  /** Returns when the voters first reported a suspension after the bank's latest request. */
  long getSuspensionNanos() {
    return suspensionNanos;
  }

  void recordRequest() {
    isSuspended = false;
  }

  /** Starts the linger time, and returns true, unless it is running. */
  boolean startLinger(long nowNanos) {
    if (isLingering) {
      return false;
    }
    isLingering = true;
    lingerStartNanos = nowNanos;
    return true;
  }

  long getLingerStartNanos() {
    return lingerStartNanos;
  }

  void endLinger() {
    isLingering = false;
  }

  void refuseAll(Failure failure) {
    takeAllSubmissions().forEach(submission -> submission.refuse(failure));
  }

  List<Submission> takeAllSubmissions() {
    List<Submission> taken = takeSubmissions(Integer.MAX_VALUE);
    cancelIdleCheck();
    return taken;
  }

  /** Refuses the transfers that have waited too long for the bank's share. */
  void shedBacklog(long nowNanos, Consumer<Submission> refuse) {
    isOverloaded &= nowNanos - lastBacklogNanos < OVERLOAD_MEMORY_NANOS;
    lastBacklogNanos = nowNanos;
    while (!submissions.isEmpty()
        && submissions.element().getAgeNanos(nowNanos)
            > (isOverloaded && !isAnswer(submissions.element())
                ? MAX_OVERLOAD_WAIT_NANOS
                : MAX_WAIT_NANOS)) {
      isOverloaded = true;
      refuse.accept(submissions.remove());
    }
  }

  void refuseOverdue(long nowNanos, Supplier<String> cause) {
    if (submissions.isEmpty()
        || submissions.element().getAgeNanos(nowNanos) < minTimeoutNanos
        || submissions.stream().noneMatch(queued -> queued.getRemainingNanos(nowNanos) <= 0)) {
      return;
    }
    Outcome refused = Submission.createDeadlineRefusal(cause.get());
    for (Submission submission : takeSubmissions(Integer.MAX_VALUE)) {
      if (submission.getRemainingNanos(nowNanos) <= 0) {
        submission.finish(refused);
      } else {
        submissions.add(submission);
      }
    }
    cancelIdleCheck();
  }

  private void cancelIdleCheck() {
    if (submissions.isEmpty() && runningCheck != null) {
      resetAdmission();
    }
  }

  /** Returns false from {@link #resetAdmission} until the next check starts. */
  boolean hasAdmissionCheck() {
    return checkedSession != null;
  }

  /** Makes the next request wait for a new admission check. */
  void resetAdmission() {
    if (runningCheck != null) {
      runningCheck.finish();
    }
    runningCheck = null;
    checkedSession = null;
  }

  /**
   * Returns whether a voter of {@code session} has accepted the current key for writes, and has
   * said that the bank has migrated if the next request needs that. If not, a check is running: it
   * calls {@code onAdmitted}, or {@code onRejected} once f + 1 voters agree.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  boolean checkAdmission(
      Scheduler scheduler,
      Router router,
      ClusterSession session,
      Runnable onAdmitted,
      Consumer<Failure> onRejected) {
    Principal current = principal;
    boolean isChecked = session.equals(checkedSession) && current.equals(checkedPrincipal);
    if (isChecked && runningCheck != null) {
      return false;
    }
    boolean needsMigration =
        !isMigrated()
            && submissions.stream()
                .limit(RequestHeader.MAX_TRANSFER_COUNT)
                .anyMatch(Submission::needsMigratedBank);
    if (isChecked && !needsMigration) {
      return true;
    }
    resetAdmission();
    CallContext check = new CallContext(() -> current);
    checkedSession = session;
    checkedPrincipal = current;
    runningCheck = check;
    FailoverCall.start(
            scheduler,
            check,
            () -> router.findLocatedBankSession(bankId),
            FailoverCall.READ_TIMEOUT_NANOS,
            new AdmissionCheck(needsMigration))
        .whenComplete(
            (acknowledgement, failure) -> {
              if (check.isFinished()) {
                return;
              }
              if (failure == null) {
                runningCheck = null;
                migrationHint = acknowledgement.getBankMigrated();
                if (acknowledgement.getBankStartedMigrated()) {
                  markStartedMigrated();
                }
                onAdmitted.run();
              } else if (router.findSettledBankSession(bankId) == null) {
                // The unverified change may explain the rejection. The next tick checks again.
                resetAdmission();
              } else {
                onRejected.accept(convertStaleRejection(session, Failures.fromThrowable(failure)));
              }
            });
    return false;
  }

  /** Completes once the voters accept the bank's key for writes, or fails with their reason. */
  CompletableFuture<Acknowledgement> confirmAdmission(
      Scheduler scheduler, Router router, CallContext callContext) {
    return FailoverCall.start(
        scheduler,
        callContext,
        () -> router.findSettledBankSession(bankId),
        FailoverCall.READ_TIMEOUT_NANOS,
        new AdmissionCheck(/* needsMigration= */ false));
  }

  /** A cluster that does not commit may lack the command that would admit the bank. */
  private static Failure convertStaleRejection(ClusterSession session, Failure failure) {
    return REVERSIBLE_CODES.contains(failure.getCode())
            && session.isConfirmed()
            && session.lacksLiveQuorum()
        ? Failures.create(
            ErrorCode.BEHIND,
            "clusterId=%d does not commit, so its ledger may be stale; retry later. In that ledger: %s"
                .formatted(session.getClusterId(), failure.getMessage()))
        : failure;
  }

  /** Its result has the voter's hints on the bank's migration. */
  private final class AdmissionCheck implements FailoverCall.Exchange<Acknowledgement> {
    private final boolean needsMigration;

    AdmissionCheck(boolean needsMigration) {
      this.needsMigration = needsMigration;
    }

    /** Only f + 1 matching voters can decide whether the {@link HistoryCheck} applies. */
    @Override
    public boolean isReplyProved() {
      return !mayHaveHistory();
    }

    @Override
    public Object getConsentKey(Acknowledgement acknowledgement) {
      return acknowledgement.getBankStartedMigrated();
    }

    @Override
    public ClientFrame.Builder createFrame(ClusterSession session) {
      return ClientFrame.newBuilder().setAuthenticate(Authenticate.getDefaultInstance());
    }

    @Override
    public Acknowledgement verifyReply(ClusterSession session, ServerFrame reply) {
      if (reply.getAcknowledgement().hasWriteRefusal()) {
        throw new CallFailedException(reply.getAcknowledgement().getWriteRefusal());
      }
      boolean isMigrated = reply.getAcknowledgement().getBankMigrated();
      if (needsMigration && !isMigrated) {
        throw new CallFailedException(
            ErrorCode.NOT_MIGRATED,
            "bankId=%d has not migrated, so it can submit only plain transfers; run 'kestrel bank migrate' once the network has rules version 4"
                .formatted(bankId));
      }
      return reply.getAcknowledgement();
    }
  }

  /** A return's check can delay or invalidate its whole request. */
  private static boolean sharesRequest(TransferKind kind) {
    return !kind.requiresOwnRequest() && kind != TransferKind.RETURN;
  }

  /** A leader can defer a request with deadlines until it expires, so it holds no payment. */
  private static boolean canShareRequest(TransferKind firstKind, TransferKind kind) {
    return sharesRequest(kind) && kind.usesNetworkTime() == firstKind.usesNetworkTime();
  }
}
