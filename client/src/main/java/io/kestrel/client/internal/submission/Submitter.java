package io.kestrel.client.internal.submission;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.internal.legacy.ResendCheck;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.Router;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.PaymentContent;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects transfers from any thread and batches them by bank.
 *
 * <p>Waking a thread, here and in each replica on the path, costs more than handling a transfer. So
 * only the first transfer after a pause wakes the connection's thread, and is sent at once. While
 * more arrive, the thread polls the inbox twice per linger time, and the requests of one poll
 * travel together (journal/client-batching.md).
 */
public final class Submitter {
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** Limits how far a long batch interval extends the configured linger. */
  private static final int MAX_LINGER_FACTOR = 15;

  /** Keeps a fast producer from starving the sockets. */
  private static final int MAX_TRANSFERS_PER_POLL = 4096;

  private static final String OVERLOAD_CAUSE = "the bank exceeds its share of an overloaded region";
  private static final Failure OVERLOAD =
      Failures.create(
          ErrorCode.OVERLOADED, "not sent: %s; submit again later".formatted(OVERLOAD_CAUSE));

  private static final Failure CONDITION_FAILED =
      Failures.create(ErrorCode.BEHIND, "not sent: the data that it was built from is outdated");

  private final Scheduler scheduler;
  private final Executor connectionExecutor;
  private final Router router;
  private final RequestTracker tracker;
  private final OutcomeReporter reporter;
  private final SentIdRecorder sentIds;
  private final RefusalCheck refusals;
  private final PaymentFollower follower;
  private final HistoryCheck historyCheck;
  private final AbsenceBasis absenceBasis;
  private final ClientSettings settings;
  private final Outcome limitRefusal;

  // Shared with the application's threads.
  private final Queue<Submission> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isPolling = new AtomicBoolean();
  private volatile boolean isClosed;

  /** Oldest first. */
  private final Deque<BankQueue> lingeringBanks = new ArrayDeque<>();

  /** Banks with transfers that can be neither sent nor refused yet. */
  private final Set<BankQueue> blockedBanks = new LinkedHashSet<>();

  /** Banks with transfers to send. They send one request each, round-robin. */
  private final Set<BankQueue> readyBanks = new LinkedHashSet<>();

  /** Banks that wait for their {@link BankAllowance}. */
  private final Set<BankQueue> limitedBanks = new LinkedHashSet<>();

  /** Banks whose admission is checked a second time, and whether a current head preceded that. */
  private final Map<BankQueue, Boolean> headConfirmationsByBank = new HashMap<>();

  private boolean isSendScheduled;

  public Submitter(
      Scheduler scheduler,
      Executor connectionExecutor,
      Router router,
      RequestTracker tracker,
      OutcomeReporter reporter,
      SentIdRecorder sentIds,
      RefusalCheck refusals,
      PaymentFollower follower,
      HistoryCheck historyCheck,
      AbsenceBasis absenceBasis,
      ClientSettings settings) {
    this.scheduler = scheduler;
    this.connectionExecutor = connectionExecutor;
    this.router = router;
    this.tracker = tracker;
    this.reporter = reporter;
    this.sentIds = sentIds;
    this.refusals = refusals;
    this.follower = follower;
    this.historyCheck = historyCheck;
    this.absenceBasis = absenceBasis;
    this.settings = settings;
    this.limitRefusal =
        new Outcome.Refused(
            ErrorCode.OVERLOADED,
            "maxOutstandingTransfers=%d transfers await an outcome; submit again when some have one"
                .formatted(settings.maxOutstandingTransfers()));
    tracker.setCapacityListener(this::scheduleSend);
    follower.setSubmitter(this);
  }

  /** Runs on any thread. */
  public CompletableFuture<Outcome> submit(
      BankQueue bank,
      Transfer transfer,
      KeyPolicy keyPolicy,
      ResendCheck resendCheck,
      long deadlineNanos,
      boolean isResubmission,
      @Nullable OpenCall call) {
    return addSubmission(
        new Submission(
            bank,
            transfer,
            transfer,
            keyPolicy,
            resendCheck,
            deadlineNanos,
            isResubmission,
            reporter),
        call);
  }

  /** Runs on any thread. */
  public CompletableFuture<Outcome> submitWhile(
      BankQueue bank,
      Transfer transfer,
      KeyPolicy keyPolicy,
      ResendCheck resendCheck,
      long deadlineNanos,
      BooleanSupplier sendCondition,
      @Nullable OpenCall call) {
    Submission submission =
        new Submission(
            bank,
            transfer,
            transfer,
            keyPolicy,
            resendCheck,
            deadlineNanos,
            /* isResubmission= */ false,
            reporter);
    submission.setSendCondition(sendCondition);
    return addSubmission(submission, call);
  }

  /** Runs on any thread. */
  public CompletableFuture<Outcome> cancel(
      BankQueue bank,
      Transfer payment,
      KeyPolicy keyPolicy,
      ResendCheck resendCheck,
      long deadlineNanos,
      @Nullable OpenCall call) {
    Transfer cancellation = PaymentContent.createCancellation(payment);
    return addSubmission(
        new Submission(
            bank,
            cancellation,
            payment,
            keyPolicy,
            resendCheck,
            deadlineNanos,
            /* isResubmission= */ false,
            reporter),
        call);
  }

  private CompletableFuture<Outcome> addSubmission(Submission submission, @Nullable OpenCall call) {
    // A callback can submit within a batch, whose file read precedes this submission.
    sentIds.invalidateLookupBatch();
    if (call == null) {
      reporter.addOutstanding(submission);
    } else if (!call.tryHandOver(submission.getIds(), () -> reporter.addOutstanding(submission))) {
      return call.getUnsentOutcome().copy();
    }
    // A run's cancellation moves no money, so no refusal before its own start forbids it.
    OpenCall baselineCall =
        call != null && (call.hasKeys() || !submission.isCancellation()) ? call : null;
    if (baselineCall != null) {
      submission.setBaseline(baselineCall.getBaseline(submission.getIds()));
    }
    CompletableFuture<Outcome> result =
        baselineCall != null && !baselineCall.hasKeys()
            ? renewBaselineOnRefusal(submission, baselineCall)
            : submission.getFuture();
    int excessCount = reporter.countExcess(settings.maxOutstandingTransfers());
    if (excessCount > 0) {
      sentIds.runLookupBatch(() -> refuseExcess(submission, excessCount));
      if (submission.isFinished()) {
        return result;
      }
    }
    if (baselineCall == null) {
      submission.setBaseline(sentIds.readBaseline(scheduler));
    }
    inbox.add(submission);
    if (isClosed) {
      refuseInbox();
    } else {
      wakeIfIdle();
    }
    return result;
  }

  /** A call without keys of its own submits in many steps, and may repeat a refused one. */
  private CompletableFuture<Outcome> renewBaselineOnRefusal(Submission submission, OpenCall call) {
    submission.setRenewsBaseline(true);
    return submission
        .getFuture()
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Refused && submission.renewsBaseline()) {
                call.renewBaseline(submission.getIds(), sentIds.readBaseline(scheduler));
              }
              return outcome;
            });
  }

  /** A retry cannot be refused, and would end as unknown. So it may exceed the limit by half. */
  private void refuseExcess(Submission submission, int excessCount) {
    if (excessCount > settings.maxOutstandingTransfers() / 2 || reporter.tryWithdraw(submission)) {
      submission.finish(limitRefusal);
    }
  }

  /** Runs on any thread. */
  private void wakeIfIdle() {
    if (!isPolling.get() && !inbox.isEmpty() && isPolling.compareAndSet(false, true)) {
      connectionExecutor.execute(() -> pollInbox(/* isFirstPoll= */ true));
    }
  }

  private void pollInbox(boolean isFirstPoll) {
    long nowNanos = scheduler.getMonotonicNanos();
    long minLingerNanos = settings.linger().toNanos();
    long pacedLingerNanos =
        Math.min(tracker.getAdvisedLingerNanos(), MAX_LINGER_FACTOR * minLingerNanos);
    long lingerNanos = Math.max(minLingerNanos, pacedLingerNanos);
    long intervalNanos = Math.min(lingerNanos / 2, MAX_POLL_INTERVAL_NANOS);
    int takenCount = drainInbox(nowNanos);
    // A transfer has spent up to one interval in the inbox.
    long maxAgeNanos = isFirstPoll ? 0 : lingerNanos - intervalNanos;
    while (!lingeringBanks.isEmpty()
        && nowNanos - lingeringBanks.element().getLingerStartNanos() >= maxAgeNanos) {
      BankQueue bank = lingeringBanks.remove();
      bank.endLinger();
      flushBank(bank);
    }
    if (!lingeringBanks.isEmpty() || (takenCount > 0 && !isClosed)) {
      long delayNanos =
          takenCount == MAX_TRANSFERS_PER_POLL
              ? 0
              : nowNanos + intervalNanos - scheduler.getMonotonicNanos();
      scheduler.schedule(Math.max(0, delayNanos), () -> pollInbox(/* isFirstPoll= */ false));
      return;
    }
    isPolling.set(false);
    wakeIfIdle();
  }

  /** Moves transfers from the inbox to their banks, and returns their number. */
  private int drainInbox(long nowNanos) {
    int count = 0;
    for (; count < MAX_TRANSFERS_PER_POLL && !isClosed; count++) {
      Submission submission = inbox.poll();
      if (submission == null) {
        break;
      }
      submission.startTimeout(nowNanos);
      enqueueSubmission(submission, nowNanos);
    }
    return count;
  }

  private void enqueueSubmission(Submission submission, long nowNanos) {
    BankQueue bank = submission.getBank();
    bank.addSubmission(submission);
    if (bank.getSize() == settings.maxTransfersPerRequest()) {
      flushBank(bank);
    } else if (bank.startLinger(nowNanos)) {
      lingeringBanks.add(bank);
    }
  }

  private void flushBank(BankQueue bank) {
    readyBanks.add(bank);
    sendReadyBanks();
    if (bank.getSize() > 0) {
      sentIds.recordWaiting(bank.listAddedSubmissions());
    }
  }

  private void requeueLimitedBanks() {
    if (!limitedBanks.isEmpty()) {
      readyBanks.addAll(limitedBanks);
      limitedBanks.clear();
    }
  }

  private void scheduleSend(BankQueue bank) {
    if (limitedBanks.remove(bank) && readyBanks.add(bank) && !isSendScheduled) {
      isSendScheduled = true;
      scheduler.schedule(
          0,
          () -> {
            isSendScheduled = false;
            sendReadyBanks();
          });
    }
  }

  private void sendReadyBanks() {
    while (!readyBanks.isEmpty()) {
      BankQueue bank = readyBanks.iterator().next();
      readyBanks.remove(bank);
      sendNextRequest(bank);
    }
  }

  /** Sends one request of the bank, refuses its queue, or marks the bank as blocked. */
  private void sendNextRequest(BankQueue bank) {
    if (bank.getSize() == 0) {
      return;
    }
    Failure refusal = router.findBankWriteRefusal(bank.getBankId());
    if (refusal != null) {
      refuseQueue(bank, refusal);
      return;
    }
    ClusterSession session = router.findBankSession(bank.getBankId());
    ReplicaLink link =
        session != null
                && bank.checkAdmission(
                    scheduler,
                    router,
                    session,
                    () -> {
                      headConfirmationsByBank.remove(bank);
                      flushBank(bank);
                    },
                    failure -> handleRejection(bank, failure))
            ? RequestTracker.selectLink(session, bank)
            : null;
    if (session == null || link == null) {
      blockedBanks.add(bank);
      return;
    }
    // Otherwise the next retry of the blocked banks would end its linger early.
    blockedBanks.remove(bank);
    BankAllowance.Grant grant =
        bank.findGrant(
            session, link, settings.maxTransfersPerRequest(), scheduler.getMonotonicNanos());
    if (grant == null) {
      limitedBanks.add(bank);
      return;
    }
    if (!historyCheck.checkQueue(session, bank, () -> flushBank(bank))) {
      blockedBanks.add(bank);
      return;
    }
    List<Submission> sendable = new ArrayList<>();
    for (Submission submission : bank.takeRequest(grant.transferCount())) {
      if (submission.meetsSendCondition()) {
        sendable.add(submission);
      } else {
        scheduleRefusal(submission, CONDITION_FAILED);
      }
    }
    tracker.sendOrRefuse(session, grant.link(), sendable);
    if (bank.getSize() > 0
        && !bank.canLingerBeforeHistoryCheck(settings.maxTransfersPerRequest())) {
      readyBanks.add(bank);
    }
  }

  /**
   * The voters may lack the entry that makes them the bank's home. So {@code WRONG_REGION} counts
   * only if they repeat it after a current head.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void handleRejection(BankQueue bank, Failure cause) {
    Boolean isHeadConfirmed = headConfirmationsByBank.remove(bank);
    if (cause.getCode() != ErrorCode.WRONG_REGION) {
      refuseQueue(bank, cause);
    } else if (isHeadConfirmed != null) {
      refuseQueue(bank, isHeadConfirmed ? cause : createUnconfirmedRejection(cause));
    } else {
      long rejectionNanos = scheduler.getMonotonicNanos();
      absenceBasis
          .readCoverage(bank, coverage -> false)
          .whenComplete(
              (coverage, failure) -> {
                // No retry reads a head that the voters deny to this bank.
                headConfirmationsByBank.put(
                    bank,
                    failure == null
                        ? coverage.isCurrentAt(rejectionNanos)
                        : Failures.isPermanent(Failures.fromThrowable(failure)));
                bank.resetAdmission();
                flushBank(bank);
              });
    }
  }

  private static Failure createUnconfirmedRejection(Failure cause) {
    return Failures.create(
        ErrorCode.BEHIND,
        "no quorum has confirmed that the ledger is current; retry later. In that ledger: "
            + cause.getMessage());
  }

  private void refuseQueue(BankQueue bank, Failure cause) {
    if (cause.getCode() != ErrorCode.NOT_MIGRATED) {
      bank.takeAllSubmissions().forEach(submission -> scheduleRefusal(submission, cause));
      return;
    }
    bank.resetAdmission();
    for (Submission submission : bank.takeSubmissionsIf(Submission::needsMigratedBank)) {
      if (submission.isCancellation() && !submission.isSent()) {
        submission.refuse(cause);
      } else {
        refusals.refuseSubmission(submission, cause);
      }
    }
    flushBank(bank);
  }

  private void scheduleRefusal(Submission submission, Failure cause) {
    sentIds.scheduleRefusal(() -> refusals.refuseSubmission(submission, cause));
  }

  /** Fails with the reason unless a transfer of {@code bank} would be sent now. */
  public CompletableFuture<Boolean> checkWritable(CallContext callContext, BankQueue bank) {
    ClusterSession home = router.findBankSession(bank.getBankId());
    if (home == null || !home.isWritable()) {
      throw new CallFailedException(ErrorCode.NO_QUORUM, router.describeProblem());
    }
    return bank.confirmAdmission(scheduler, router, callContext)
        .thenCompose(acknowledgement -> sentIds.checkStore())
        .thenApply(ignored -> true);
  }

  public void flushBlockedBanks() {
    if (!blockedBanks.isEmpty()) {
      List<BankQueue> banks = List.copyOf(blockedBanks);
      blockedBanks.clear();
      banks.forEach(this::flushBank);
    }
  }

  private void refuseBacklog(long nowNanos) {
    blockedBanks.forEach(bank -> bank.refuseOverdue(nowNanos, router::describeProblem));
    requeueLimitedBanks();
    for (BankQueue bank : readyBanks) {
      bank.shedBacklog(nowNanos, submission -> scheduleRefusal(submission, OVERLOAD));
      bank.refuseOverdue(nowNanos, () -> OVERLOAD_CAUSE);
    }
  }

  public void onTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    sentIds.runLookupBatch(() -> refuseBacklog(nowNanos));
    List<Submission> deferred = new ArrayList<>(refusals.onTick());
    deferred.addAll(historyCheck.onTick(router));
    for (int index = deferred.size() - 1; index >= 0; index--) {
      BankQueue bank = deferred.get(index).getBank();
      bank.requeueSubmission(deferred.get(index));
      readyBanks.add(bank);
    }
    tracker.onTick();
    follower.expireDeadlines(nowNanos);
    reporter.expireDeadlines(nowNanos);
    sendReadyBanks();
  }

  /** Refuses new transfers from now on. Runs on any thread. */
  public void stopAccepting() {
    isClosed = true;
    refuseInbox();
  }

  /** Ends every submission that has left the inbox. */
  public void close() {
    sentIds.runScheduledRefusals();
    requeueLimitedBanks();
    lingeringBanks.forEach(bank -> bank.refuseAll(Failures.CLOSED));
    blockedBanks.forEach(bank -> bank.refuseAll(Failures.CLOSED));
    readyBanks.forEach(bank -> bank.refuseAll(Failures.CLOSED));
    historyCheck.close();
    refusals.close();
    tracker.close();
    follower.close();
  }

  private void refuseInbox() {
    for (Submission submission = inbox.poll(); submission != null; submission = inbox.poll()) {
      submission.refuse(Failures.CLOSED);
    }
  }
}
