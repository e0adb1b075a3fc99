package io.kestrel.client.internal.submission;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.internal.legacy.ResendCheck;
import io.kestrel.client.internal.lookup.LookupResults;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the submissions whose own keys are all recorded. If those entries name further keys, it
 * looks them up, with one look-up at a time for each bank. Runs on the connection's thread.
 */
public final class PaymentFollower {
  private final Scheduler scheduler;
  private final Router router;
  private final TrustedState trustedState;
  private final AbsenceBasis absenceBasis;

  /** Bounded by the limit on outstanding transfers. A bank is present while its look-ups run. */
  private final Map<BankQueue, Set<Submission>> submissionsByBank = new LinkedHashMap<>();

  private @Nullable Submitter submitter;

  public PaymentFollower(
      Scheduler scheduler, Router router, TrustedState trustedState, AbsenceBasis absenceBasis) {
    this.scheduler = scheduler;
    this.router = router;
    this.trustedState = trustedState;
    this.absenceBasis = absenceBasis;
  }

  /** Completes the construction, since the submitter depends on this instance. */
  void setSubmitter(Submitter newSubmitter) {
    submitter = newSubmitter;
  }

  /** Gives {@code submission} the entry that recorded {@code key}, which is one of its own. */
  void acceptEntry(Submission submission, UUID key, TransferReceipt entry) {
    if (!submission.isFinished()) {
      submission.addEntry(key, entry);
      if (submission.listOpenIds().isEmpty()) {
        submission.markFinished();
        followSubmission(submission);
      }
    }
  }

  void followSubmission(Submission submission) {
    if (!tryReportOutcome(submission, key -> false)) {
      BankQueue bank = submission.getBank();
      if (!submissionsByBank.containsKey(bank)) {
        scheduler.schedule(0, () -> startLookup(bank, /* needsCoverage= */ false));
      }
      submissionsByBank.computeIfAbsent(bank, key -> new LinkedHashSet<>()).add(submission);
    }
  }

  void expireDeadlines(long nowNanos) {
    reportUnknownIf(submission -> submission.getRemainingNanos(nowNanos) <= 0);
  }

  void close() {
    reportUnknownIf(submission -> true);
  }

  private void reportUnknownIf(Predicate<Submission> condition) {
    for (Set<Submission> submissions : List.copyOf(submissionsByBank.values())) {
      for (Submission submission : submissions.stream().filter(condition).toList()) {
        submissions.remove(submission);
        submission.reportOutcome(
            new Outcome.Unknown("an ID belongs to an earlier payment, whose entry was not read"));
      }
    }
  }

  /** Returns false if a key that fails {@code isAbsent} has to be looked up first. */
  private boolean tryReportOutcome(Submission submission, Predicate<UUID> isAbsent) {
    try {
      return tryResolvePayment(submission, isAbsent);
    } catch (RuntimeException exception) {
      Callbacks.logException(exception);
      submission.reportOutcome(
          new Outcome.Unknown("the entries of the ID could not be resolved: " + exception));
      return true;
    }
  }

  private boolean tryResolvePayment(Submission submission, Predicate<UUID> isAbsent) {
    PaymentResolver resolver = submission.resolvePayment();
    List<UUID> missingKeys = resolver.listMissingKeys();
    if (!missingKeys.stream().allMatch(isAbsent)) {
      return false;
    }
    Outcome outcome = resolver.findOutcome();
    // A former key cannot change the outcome of a payment that has taken effect.
    boolean isPaid =
        outcome instanceof Outcome.Saved saved && PaymentResolver.hasTakenEffect(saved.receipt());
    if (!isPaid && !submission.listUncheckedFormerKeys().stream().allMatch(isAbsent)) {
      return false;
    }
    boolean leavesPayableKey = submission.isCancellation() && outcome instanceof Outcome.Saved;
    Transfer correction = resolver.findCorrection();
    if (correction != null) {
      submitSubstitute(submission, correction);
    } else if (!missingKeys.isEmpty() && (outcome == null || leavesPayableKey)) {
      submitUnderTarget(submission, missingKeys.get(0));
    } else if (outcome == null) {
      submission.reportOutcome(
          new Outcome.Refused(
              ErrorCode.ID_UNUSABLE,
              "a claim by a payment file of an earlier release blocks id=%s, so nothing is ever paid under it; use only new IDs"
                  .formatted(submission.getTransfer().id())));
    } else {
      submission.reportOutcome(submission.checkFormerKeys(outcome));
    }
    return true;
  }

  /** An earlier release made a key the alias of {@code targetId}, and stopped before it paid. */
  private void submitUnderTarget(Submission submission, UUID targetId) {
    submitSubstitute(
        submission,
        submission.getTransfer().withDerivedId(false).withAlternateId(null).withId(targetId));
  }

  /** Records {@code transfer}, and then follows {@code submission} again. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void submitSubstitute(Submission submission, Transfer transfer) {

    requireNonNull(submitter)
        .submit(
            submission.getBank(),
            transfer,
            KeyPolicy.UETR_AND_TX_ID,
            // The alternate ID of a correction is recorded, so it moves no money.
            new ResendCheck(null, /* isConfirmedNew= */ true),
            submission.getDeadlineNanos(),
            /* isResubmission= */ true,
            /* call= */ null)
        .thenAccept(
            outcome -> {
              if (outcome instanceof Outcome.Unknown) {
                submission.reportOutcome(
                    new Outcome.Unknown(
                        "the ID stands for id=" + transfer.id() + ", which has no receipt"));
              } else {
                followSubmission(submission);
              }
            });
  }

  /** An entry needs no current head, so one is read only after a look-up has found an absence. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void startLookup(BankQueue bank, boolean needsCoverage) {
    Set<Submission> submissions = requireNonNull(submissionsByBank.get(bank));
    if (submissions.isEmpty()) {
      submissionsByBank.remove(bank);
      return;
    }
    ClusterSession session = router.findSettledBankSession(bank.getBankId());
    if (session == null) {
      scheduler.schedule(Router.TICK_NANOS, () -> startLookup(bank, needsCoverage));
      return;
    }
    List<Submission> batch =
        submissions.stream()
            .limit(AbsenceStatement.MAX_ID_COUNT / Submission.MAX_LOOKUP_KEY_COUNT)
            .toList();
    LookupResults results = new LookupResults();
    absenceBasis
        .readCoverage(
            bank, coverage -> !needsCoverage || batch.stream().allMatch(coverage::isCurrentFor))
        .thenCompose(coverage -> lookUpBatch(session, batch, results, coverage))
        .whenComplete(
            (isDecided, failure) ->
                scheduler.schedule(
                    Boolean.TRUE.equals(isDecided) ? 0 : Router.TICK_NANOS,
                    () -> startLookup(bank, !results.getAbsentKeys().isEmpty())));
  }

  /** Completes with whether the next look-up may start at once. */
  private CompletableFuture<Boolean> lookUpBatch(
      ClusterSession session,
      List<Submission> batch,
      LookupResults results,
      AbsenceBasis.Coverage coverage) {
    BankQueue bank = batch.get(0).getBank();
    Set<Submission> submissions = requireNonNull(submissionsByBank.get(bank));
    List<UUID> keys =
        batch.stream()
            .flatMap(submission -> submission.listMissingKeys().stream())
            .distinct()
            .limit(AbsenceStatement.MAX_ID_COUNT)
            .toList();
    return results
        .createLookup(session, trustedState, bank.getBankId(), keys)
        .start(scheduler, new CallContext(bank::getPrincipal))
        .whenComplete(
            (isDecided, failure) ->
                Callbacks.runForEach(
                    batch,
                    submission -> {
                      if (submissions.contains(submission)
                          && tryApplyResults(submission, results, coverage)) {
                        submissions.remove(submission);
                      }
                    }))
        .thenApply(
            isDecided ->
                isDecided
                    && (results.getAbsentKeys().isEmpty()
                        || batch.stream()
                            .filter(submissions::contains)
                            .allMatch(coverage::isCurrentFor)));
  }

  private boolean tryApplyResults(
      Submission submission, LookupResults results, AbsenceBasis.Coverage coverage) {
    for (UUID key : submission.listMissingKeys()) {
      TransferReceipt entry = results.getEntries().get(key);
      if (entry != null) {
        submission.addEntry(key, entry);
      }
    }
    return tryReportOutcome(
        submission,
        key ->
            results.getAbsentKeys().contains(key)
                && (submission.getFormerKeys().toList().contains(key)
                    ? coverage.includesHistoryOf(submission)
                    : coverage.isCurrentFor(submission)));
  }
}
