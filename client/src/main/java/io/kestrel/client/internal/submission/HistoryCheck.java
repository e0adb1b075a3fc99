package io.kestrel.client.internal.submission;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.internal.lookup.FormerKeys;
import io.kestrel.client.internal.lookup.LookupResults;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.LegacyClaims;
import java.util.ArrayList;
import java.util.HashSet;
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
 * Consults a bank's history from before 0.4.0, before one of its transfers is first sent
 * (journal/former-keys.md). It looks up the transfer's keys and its {@link FormerKeys}. A bank that
 * started migrated needs no look-up. A transfer whose look-up fails is deferred: it leaves its
 * bank's queue, and is retried separately, so that it delays no other. Runs on the connection's
 * thread.
 */
public final class HistoryCheck {
  private static final int MAX_BATCH_COUNT =
      AbsenceStatement.MAX_ID_COUNT / Submission.MAX_LOOKUP_KEY_COUNT;
  private static final Outcome DEADLINE_REFUSAL =
      Submission.createDeadlineRefusal("the voters cannot look up its keys in the bank's history");

  private final Scheduler scheduler;
  private final TrustedState trustedState;
  private final PaymentFollower follower;
  private final AbsenceBasis absenceBasis;
  private final Set<BankQueue> banksWithLookup = new HashSet<>();
  private final Set<BankQueue> banksWithRetry = new HashSet<>();
  private final Map<BankQueue, Set<Submission>> deferredByBank = new LinkedHashMap<>();

  public HistoryCheck(
      Scheduler scheduler,
      TrustedState trustedState,
      PaymentFollower follower,
      AbsenceBasis absenceBasis) {
    this.scheduler = scheduler;
    this.trustedState = trustedState;
    this.follower = follower;
    this.absenceBasis = absenceBasis;
  }

  /**
   * Returns whether the oldest submission of {@code bank} can be sent. If not, a look-up is
   * running, which calls {@code onFinished} whether or not it succeeds.
   */
  boolean checkQueue(ClusterSession session, BankQueue bank, Runnable onFinished) {
    if (!bank.isBlockedByHistoryCheck()) {
      return true;
    }
    if (banksWithLookup.contains(bank)) {
      return false;
    }
    List<Submission> batch = bank.listUncheckedSubmissions(MAX_BATCH_COUNT);
    if (batch.stream().allMatch(submission -> submission.listHistoryKeys().isEmpty())) {
      batch.forEach(Submission::markHistoryChecked);
      return true;
    }
    banksWithLookup.add(bank);
    startLookup(
        session,
        batch,
        () -> {
          banksWithLookup.remove(bank);
          deferUnchecked(bank, batch);
          onFinished.run();
        });
    return false;
  }

  private void deferUnchecked(BankQueue bank, List<Submission> batch) {
    Set<Submission> unchecked = new HashSet<>(batch);
    unchecked.removeIf(Submission::isHistoryChecked);
    if (!unchecked.isEmpty() && bank.hasAdmissionCheck()) {
      deferredByBank
          .computeIfAbsent(bank, key -> new LinkedHashSet<>())
          .addAll(bank.takeSubmissionsIf(unchecked::contains));
    }
  }

  /**
   * Retries the deferred submissions. Returns those that must return to their queue: to be sent, or
   * to share its refusal.
   */
  List<Submission> onTick(Router router) {
    long nowNanos = scheduler.getMonotonicNanos();
    takeDeferredIf(
            submission -> submission.isFinished() || submission.getRemainingNanos(nowNanos) <= 0)
        .forEach(submission -> submission.finish(DEADLINE_REFUSAL));
    List<Submission> returning =
        takeDeferredIf(
            submission ->
                submission.isHistoryChecked()
                    || !submission.getBank().mayHaveHistory()
                    || !submission.getBank().hasAdmissionCheck()
                    || router.findBankWriteRefusal(submission.getBankId()) != null);
    deferredByBank.forEach(
        (bank, deferred) -> {
          ClusterSession session = router.findBankSession(bank.getBankId());
          if (session != null && banksWithRetry.add(bank)) {
            List<Submission> batch = deferred.stream().limit(MAX_BATCH_COUNT).toList();
            // Round-robin order keeps undecidable keys from starving the others.
            batch.forEach(deferred::remove);
            deferred.addAll(batch);
            startLookup(session, batch, () -> banksWithRetry.remove(bank));
          }
        });
    return returning;
  }

  void close() {
    takeDeferredIf(submission -> true).forEach(submission -> submission.refuse(Failures.CLOSED));
  }

  private List<Submission> takeDeferredIf(Predicate<Submission> condition) {
    List<Submission> taken = new ArrayList<>();
    for (Set<Submission> deferred : deferredByBank.values()) {
      List<Submission> matches = deferred.stream().filter(condition).toList();
      matches.forEach(deferred::remove);
      taken.addAll(matches);
    }
    deferredByBank.values().removeIf(Set::isEmpty);
    return taken;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startLookup(ClusterSession session, List<Submission> batch, Runnable onFinished) {
    BankQueue bank = batch.get(0).getBank();
    List<UUID> keys =
        batch.stream()
            .flatMap(submission -> submission.listHistoryKeys().stream())
            .distinct()
            .toList();
    LookupResults results = new LookupResults();
    Predicate<AbsenceBasis.Coverage> coversBatch =
        coverage -> batch.stream().allMatch(coverage::includesHistoryOf);
    absenceBasis
        .readCoverage(bank, coversBatch)
        .thenCompose(
            coverage ->
                coversBatch.test(coverage)
                    ? results
                        .createLookup(session, trustedState, bank.getBankId(), keys)
                        .start(scheduler, new CallContext(bank::getPrincipal))
                    : CompletableFuture.completedFuture(false))
        .whenComplete(
            (isDecided, failure) ->
                scheduler.schedule(
                    Boolean.TRUE.equals(isDecided) ? 0 : Router.TICK_NANOS,
                    () -> {
                      Callbacks.runForEach(batch, submission -> applyResults(submission, results));
                      bank.takeSubmissionsIf(Submission::isFinished);
                      if (failure != null) {
                        // The admission check refuses the queue if the key was revoked.
                        bank.resetAdmission();
                      }
                      onFinished.run();
                    }));
  }

  private void applyResults(Submission submission, LookupResults results) {
    List<UUID> keys = submission.listHistoryKeys();
    if (submission.isFinished() || !keys.stream().allMatch(results::isDecided)) {
      return;
    }
    Map<UUID, TransferReceipt> entries = results.getEntries();
    UUID id = submission.getTransfer().id();
    UUID targetId = findAliasTargetId(submission, entries);
    if (targetId != null
        && !keys.contains(targetId)
        && !entries.containsKey(id)
        && submission.findResendRefusal() != null) {
      // The submission is deferred, and its next look-up includes targetId.
      submission.setAliasTargetId(targetId);
      return;
    }
    submission.markHistoryChecked();
    FormerKeys formerKeys = submission.getFormerKeys();
    for (UUID key : formerKeys.toList()) {
      TransferReceipt entry = entries.get(key);
      if (entry != null) {
        submission.addEntry(key, entry);
      }
    }
    if (entries.containsKey(id)) {
      // A recorded ID cannot pay again.
      return;
    }
    omitAliasOfId(submission, entries);
    TransferReceipt nameEntry = formerKeys.findNameEntry(entries);
    TransferReceipt txIdPayment = formerKeys.findTxIdPayment(entries);
    if (nameEntry != null) {
      submission.replaceIdByNameKey();
      submission.markResubmission();
      follower.acceptEntry(submission, id, nameEntry);
    } else if (txIdPayment != null) {
      submission.finish(createAmbiguityRefusal(id, txIdPayment));
    } else {
      refusePossibleResend(submission, entries);
    }
  }

  /** Requires an unrecorded ID. A recorded alternate ID cannot pay again, unless it is a claim. */
  private static void refusePossibleResend(
      Submission submission, Map<UUID, TransferReceipt> entries) {
    boolean isRecorded =
        submission.getIds().stream()
            .map(entries::get)
            .anyMatch(entry -> entry != null && !LegacyClaims.isClaim(entry.getTransfer()));
    UUID targetId = submission.getAliasTargetId();
    TransferReceipt target = targetId == null ? null : entries.get(targetId);
    // A conflict with an unpaid target could hide a payment of 0.1.0.
    boolean isTargetPaid = target != null && PaymentResolver.hasTakenEffect(target);
    String refusal = isRecorded || isTargetPaid ? null : submission.findResendRefusal();
    if (refusal != null) {
      if (targetId != null) {
        // The claim is recorded for good, so an earlier request can only record its target.
        UUID id = submission.getTransfer().id();
        submission.setRecordableIds(target == null ? List.of(id, targetId) : List.of(id));
      }
      submission.finish(new Outcome.Refused(ErrorCode.ID_AMBIGUOUS, refusal));
    }
  }

  /** With both keys, the transfer would be recorded as a duplicate of its own alias, unpaid. */
  private static void omitAliasOfId(Submission submission, Map<UUID, TransferReceipt> entries) {
    if (submission.getTransfer().id().equals(findAliasTargetId(submission, entries))) {
      UUID alternateId = requireNonNull(submission.getTransfer().alternateId());
      submission.addEntry(alternateId, requireNonNull(entries.get(alternateId)));
      submission.omitAlternateId();
    }
  }

  private static @Nullable UUID findAliasTargetId(
      Submission submission, Map<UUID, TransferReceipt> entries) {
    UUID alternateId = submission.getTransfer().alternateId();
    TransferReceipt entry = alternateId == null ? null : entries.get(alternateId);
    return entry != null && LegacyClaims.isClaim(entry.getTransfer())
        ? LegacyClaims.findTargetId(entry.getTransfer())
        : null;
  }

  private static Outcome createAmbiguityRefusal(UUID uetr, TransferReceipt txIdPayment) {
    return new Outcome.Refused(
        ErrorCode.ID_AMBIGUOUS,
        "the TxId beside the UETR %s names a payment without a UETR, at position %d with result=%s; for that payment, pass only the ID %s; for a different payment, pass the UETR and omit the TxId"
            .formatted(
                uetr,
                txIdPayment.getPosition(),
                txIdPayment.getResult().getName(),
                txIdPayment.getTransfer().id()));
  }
}
