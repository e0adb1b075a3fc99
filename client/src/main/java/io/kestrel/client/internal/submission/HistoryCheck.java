package io.kestrel.client.internal.submission;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.legacy.LegacyClaims;
import io.kestrel.client.internal.lookup.FormerKeys;
import io.kestrel.client.internal.lookup.LookupResults;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Consults a bank's history from before 0.4.0, before one of its transfers is first sent
 * (journal/former-keys.md). It looks up the transfer's keys and its {@link FormerKeys}, with one
 * look-up at a time for each bank. A bank that started migrated needs none. Runs on the
 * connection's thread.
 */
public final class HistoryCheck {
  private final Scheduler scheduler;
  private final TrustedState trustedState;
  private final PaymentFollower follower;
  private final Set<BankQueue> banksWithLookup = new HashSet<>();

  public HistoryCheck(Scheduler scheduler, TrustedState trustedState, PaymentFollower follower) {
    this.scheduler = scheduler;
    this.trustedState = trustedState;
    this.follower = follower;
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
    List<Submission> batch =
        bank.listUncheckedSubmissions(
            AbsenceStatement.MAX_ID_COUNT / Submission.MAX_LOOKUP_KEY_COUNT);
    List<UUID> keys =
        batch.stream()
            .flatMap(submission -> submission.listHistoryKeys().stream())
            .distinct()
            .toList();
    if (keys.isEmpty()) {
      batch.forEach(Submission::markHistoryChecked);
      return true;
    }
    banksWithLookup.add(bank);
    startLookup(session, batch, keys, onFinished);
    return false;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startLookup(
      ClusterSession session, List<Submission> batch, List<UUID> keys, Runnable onFinished) {
    BankQueue bank = batch.get(0).getBank();
    LookupResults results = new LookupResults();
    results
        .createLookup(session, trustedState, bank.getBankId(), keys)
        .start(scheduler, new CallContext(bank::getPrincipal))
        .whenComplete(
            (isDecided, failure) ->
                scheduler.schedule(
                    Boolean.TRUE.equals(isDecided) ? 0 : Router.TICK_NANOS,
                    () -> {
                      batch.forEach(submission -> applyResults(submission, results));
                      bank.takeSubmissionsIf(Submission::isFinished);
                      if (failure != null) {
                        // The admission check refuses the queue if the key was revoked.
                        bank.resetAdmission();
                      }
                      banksWithLookup.remove(bank);
                      onFinished.run();
                    }));
  }

  private void applyResults(Submission submission, LookupResults results) {
    List<UUID> keys = submission.listHistoryKeys();
    if (submission.isFinished() || !keys.stream().allMatch(results::isDecided)) {
      return;
    }
    submission.markHistoryChecked();
    Map<UUID, TransferReceipt> entries = results.getEntries();
    FormerKeys formerKeys = submission.getFormerKeys();
    for (UUID key : formerKeys.toList()) {
      TransferReceipt entry = entries.get(key);
      if (entry != null) {
        submission.addEntry(key, entry);
      }
    }
    UUID id = submission.getTransfer().id();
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
    String refusal = isRecorded ? null : submission.findResendRefusal();
    if (refusal != null) {
      submission.finish(new Outcome.Refused(ErrorCode.ID_AMBIGUOUS, refusal));
    }
  }

  /** With both keys, the transfer would be recorded as a duplicate of its own alias, unpaid. */
  private static void omitAliasOfId(Submission submission, Map<UUID, TransferReceipt> entries) {
    UUID alternateId = submission.getTransfer().alternateId();
    if (alternateId == null) {
      return;
    }
    TransferReceipt entry = entries.get(alternateId);
    if (entry != null
        && LegacyClaims.isClaim(entry.getTransfer())
        && submission.getTransfer().id().equals(LegacyClaims.findTargetId(entry.getTransfer()))) {
      submission.addEntry(alternateId, entry);
      submission.omitAlternateId();
    }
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
