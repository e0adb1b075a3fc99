package io.kestrel.client.internal.submission;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.internal.lookup.TransferLookup;
import io.kestrel.client.internal.read.ReadBasis;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Decides what becomes of a submission that cannot be recorded now, given that another submission
 * of its ID may be (docs/outcomes.md).
 *
 * <ol>
 *   <li>The ID is looked up if the client has sent it before, or if the home's voters answer.
 *   <li>A recorded ID gives a receipt. One that no known submission can record is refused.
 *   <li>Any other returns to its bank's queue after a delay, until its deadline.
 * </ol>
 */
public final class RefusalCheck {
  /** With these causes the voters of the home answer, and are not overloaded. */
  private static final Set<ErrorCode> LOOKUP_CODES =
      EnumSet.of(ErrorCode.BANK_SUSPENDED, ErrorCode.NOT_ORDERED, ErrorCode.NO_QUORUM);

  /** These causes do not pass by themselves, so waiting is pointless. */
  private static final Set<ErrorCode> UNRECOVERABLE_CODES =
      EnumSet.of(
          ErrorCode.KEY_REVOKED,
          ErrorCode.INVALID_SIGNATURE,
          ErrorCode.WRONG_NETWORK,
          ErrorCode.NOT_MIGRATED);

  /** In an outage, a refusal waits no longer for its look-up. */
  private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** Limits a connection with many banks to 500 look-ups a second. */
  private static final long INTERVAL_PER_BANK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int REQUEUE_TICK_COUNT = 5;

  /** Bounds the work per refusal. Submissions that link more keys wait for their deadline. */
  private static final int MAX_LINKED_KEY_COUNT = 64;

  private record Refusal(Submission submission, Failure cause, long lookupDeadlineNanos) {}

  private final Scheduler scheduler;
  private final Router router;
  private final TrustedState trustedState;
  private final OutcomeReporter reporter;
  private final SentIdRecorder sentIds;
  private final PaymentFollower follower;
  private final AbsenceBasis absenceBasis;

  /**
   * Oldest first. A bank is present while its one look-up runs, and for the interval after that.
   */
  private final Map<BankQueue, Set<Refusal>> lookupsByBank = new LinkedHashMap<>();

  /** Bounded by the limit on outstanding transfers. */
  private final List<Refusal> deferredRefusals = new ArrayList<>();

  /** The refusals of the two collections above, by each of their keys. */
  private final Map<TransferKey, Set<Refusal>> refusalsById = new HashMap<>();

  private int tickCount;

  public RefusalCheck(
      Scheduler scheduler,
      Router router,
      TrustedState trustedState,
      OutcomeReporter reporter,
      SentIdRecorder sentIds,
      PaymentFollower follower,
      AbsenceBasis absenceBasis) {
    this.scheduler = scheduler;
    this.router = router;
    this.trustedState = trustedState;
    this.reporter = reporter;
    this.sentIds = sentIds;
    this.follower = follower;
    this.absenceBasis = absenceBasis;
  }

  static boolean needsLookup(Failure cause) {
    return LOOKUP_CODES.contains(cause.getCode());
  }

  /** Takes a submission that is in no queue, and in no request that can still be recorded. */
  void refuseSubmission(Submission submission, Failure cause) {
    if (!needsLookup(cause) && reporter.tryWithdraw(submission)) {
      submission.refuse(cause);
      return;
    }
    if (submission.getWaitCounters().isEmpty()) {
      sentIds.recordWaiting(List.of(submission));
    }
    BankQueue bank = submission.getBank();
    if (lookupsByBank.putIfAbsent(bank, new LinkedHashSet<>()) == null) {
      scheduler.schedule(0, () -> startLookup(bank));
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (isSuspension(cause)) {
      bank.recordSuspension(nowNanos);
    }
    long remainingNanos = submission.getRemainingNanos(nowNanos);
    long timeoutNanos =
        isSuspension(cause) ? remainingNanos : Math.min(LOOKUP_TIMEOUT_NANOS, remainingNanos);
    Refusal refusal = new Refusal(submission, cause, nowNanos + timeoutNanos);
    getLookups(bank).add(refusal);
    for (TransferKey key : submission.listKeys()) {
      refusalsById.computeIfAbsent(key, ignored -> new LinkedHashSet<>()).add(refusal);
    }
  }

  /** Returns the submissions that should be queued again, oldest first. */
  List<Submission> onTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    for (Set<Refusal> refusals : lookupsByBank.values()) {
      refusals.stream()
          .filter(refusal -> nowNanos - refusal.lookupDeadlineNanos() >= 0)
          .toList()
          .forEach(this::refuseOrDefer);
    }
    for (Refusal refusal : deferredRefusals) {
      if (refusal.submission().getRemainingNanos(nowNanos) <= 0) {
        removeRefusal(refusal);
        refusal.submission().refuse(refusal.cause());
      }
    }
    if (++tickCount % REQUEUE_TICK_COUNT != 0) {
      return List.of();
    }
    List<Submission> submissions =
        deferredRefusals.stream()
            .map(Refusal::submission)
            .filter(submission -> !submission.isFinished())
            .toList();
    deferredRefusals.forEach(this::removeRefusal);
    deferredRefusals.clear();
    return submissions;
  }

  void close() {
    lookupsByBank.values().forEach(deferredRefusals::addAll);
    deferredRefusals.forEach(refusal -> refusal.submission().refuse(refusal.cause()));
  }

  private Set<Refusal> getLookups(BankQueue bank) {
    return requireNonNull(lookupsByBank.get(bank));
  }

  /** The home of a suspended bank is healthy, so its look-ups are repeated until the deadline. */
  private static boolean isSuspension(Failure cause) {
    return cause.getCode() == ErrorCode.BANK_SUSPENDED;
  }

  private void removeRefusal(Refusal refusal) {
    for (TransferKey key : refusal.submission().listKeys()) {
      refusalsById.computeIfPresent(
          key,
          (ignored, refusals) -> refusals.remove(refusal) && refusals.isEmpty() ? null : refusals);
    }
  }

  private void refuseOrDefer(Refusal refusal) {
    Submission submission = refusal.submission();
    if (!getLookups(submission.getBank()).remove(refusal)) {
      return;
    }
    refuseDuplicates(submission);
    boolean isRecoverable = !UNRECOVERABLE_CODES.contains(refusal.cause().getCode());
    long remainingNanos = submission.getRemainingNanos(scheduler.getMonotonicNanos());
    // A new ID needs no time for a retry: it waits for a duplicate that is refused with it.
    boolean canWait =
        remainingNanos > REQUEUE_TICK_COUNT * Router.TICK_NANOS
            || (remainingNanos > 0 && !submission.isResubmission() && sentIds.isNew(submission));
    if (!submission.isFinished() && isRecoverable && canWait && !reporter.tryWithdraw(submission)) {
      deferredRefusals.add(refusal);
    } else {
      removeRefusal(refusal);
      submission.refuse(refusal.cause());
    }
  }

  /** Refuses the submissions that shared new keys link, if they only wait for each other. */
  private void refuseDuplicates(Submission submission) {
    Set<Refusal> duplicates = new LinkedHashSet<>();
    Set<TransferKey> visitedKeys = new HashSet<>(submission.listKeys());
    Queue<TransferKey> keys = new ArrayDeque<>(submission.listKeys());
    for (TransferKey key = keys.poll(); key != null; key = keys.poll()) {
      for (Refusal refusal : refusalsById.getOrDefault(key, Set.of())) {
        duplicates.add(refusal);
        refusal.submission().listKeys().stream().filter(visitedKeys::add).forEach(keys::add);
      }
      if (visitedKeys.size() > MAX_LINKED_KEY_COUNT) {
        return;
      }
    }
    if (duplicates.size() > 1
        && duplicates.stream().map(Refusal::submission).allMatch(this::waitsOnlyForRefusals)) {
      duplicates.forEach(duplicate -> reporter.withdrawSubmission(duplicate.submission()));
      duplicates.forEach(duplicate -> duplicate.submission().refuse(duplicate.cause()));
      visitedKeys.forEach(refusalsById::remove);
    }
  }

  private boolean waitsOnlyForRefusals(Submission submission) {
    return !submission.isFinished()
        && !reporter.mayBeRecorded(
            submission, id -> refusalsById.getOrDefault(submission.createKey(id), Set.of()).size())
        && sentIds.isNew(submission);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startLookup(BankQueue bank) {
    ClusterSession session = router.findBankSession(bank.getBankId());
    if (session == null || !session.isReadable() || getLookups(bank).isEmpty()) {
      List.copyOf(getLookups(bank)).forEach(this::refuseOrDefer);
      lookupsByBank.remove(bank);
      return;
    }
    // A voter that has not reached an expiry signs no absence, so new IDs would look pending.
    boolean isExpired = hasExpiredRequest(session, getLookups(bank).iterator().next());
    List<Refusal> batch =
        getLookups(bank).stream()
            .limit(AbsenceStatement.MAX_ID_COUNT / Transfer.MAX_KEY_COUNT)
            .filter(refusal -> hasExpiredRequest(session, refusal) == isExpired)
            .toList();
    absenceBasis
        .readCoverage(
            bank,
            coverage ->
                (!isExpired || absenceBasis.coversLatestMove(coverage, bank, session))
                    && batch.stream().allMatch(refusal -> isCovered(refusal, coverage)))
        // The look-up reports why the bank cannot read.
        .exceptionally(failure -> AbsenceBasis.Coverage.NONE)
        .thenCompose(coverage -> lookUpBatch(session, batch, coverage))
        .whenComplete(
            (isDecided, failure) -> {
              long retryDelayNanos =
                  batch.stream().anyMatch(getLookups(bank)::contains) ? Router.TICK_NANOS : 0;
              scheduler.schedule(
                  retryDelayNanos + INTERVAL_PER_BANK_NANOS * (lookupsByBank.size() - 1),
                  () -> startLookup(bank));
            });
  }

  private boolean hasExpiredRequest(ClusterSession session, Refusal refusal) {
    long expiryMillis = sentIds.findOpenExpiryMillis(refusal.submission());
    return expiryMillis > 0 && expiryMillis < session.getChainTimeMillis();
  }

  /**
   * Only the home of a suspended bank can confirm a current head. The bank records nothing, so one
   * head serves the whole suspension.
   */
  private static boolean isCovered(Refusal refusal, AbsenceBasis.Coverage coverage) {
    return !isSuspension(refusal.cause())
        || coverage.isCurrentAt(refusal.submission().getBank().getSuspensionNanos());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private CompletableFuture<Boolean> lookUpBatch(
      ClusterSession session, List<Refusal> batch, AbsenceBasis.Coverage coverage) {
    List<Submission> submissions = batch.stream().map(Refusal::submission).toList();
    BankQueue bank = submissions.get(0).getBank();
    // An ID whose earlier requests have all expired can be proved absent for good.
    long beforeMillis =
        1
            + submissions.stream()
                .mapToLong(sentIds::findOpenExpiryMillis)
                .filter(expiryMillis -> expiryMillis < session.getChainTimeMillis())
                .max()
                .orElse(0);
    AbsenceBasis.Scope scope =
        absenceBasis.createScope(bank, session, trustedState.getState().networkEpoch());
    SubmissionIndex index = new SubmissionIndex(bank.getBankId(), submissions, follower);
    TransferLookup lookup =
        new TransferLookup(
            session,
            new ReadBasis(trustedState),
            bank.getBankId(),
            index.listIds(),
            beforeMillis,
            index);
    return lookup
        .start(scheduler, new CallContext(bank::getPrincipal))
        .whenComplete(
            (isDecided, failure) -> {
              Callbacks.runForEach(
                  submissions,
                  submission -> {
                    if (submission.getIds().stream().anyMatch(lookup::isPending)
                        && sentIds.findOpenExpiryMillis(submission) == 0) {
                      submission.markResubmission();
                      sentIds.recordForeignIds(List.of(submission));
                    } else if (beforeMillis > 1 && index.isAbsent(submission)) {
                      sentIds.recordAbsence(submission, beforeMillis, scope);
                    }
                  });
              Callbacks.runForEach(
                  batch,
                  refusal -> {
                    Submission submission = refusal.submission();
                    boolean isAnswered =
                        failure != null
                            || submission.isFinished()
                            || (index.isAbsent(submission) && isCovered(refusal, coverage))
                            || reporter.mayBeRecorded(submission);
                    if (isAnswered || !isSuspension(refusal.cause())) {
                      refuseOrDefer(refusal);
                    }
                  });
            });
  }
}
