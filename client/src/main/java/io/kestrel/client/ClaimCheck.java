package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.legacy.LegacyClaims;
import io.kestrel.client.session.CallContext;
import io.kestrel.client.session.ClusterSession;
import io.kestrel.client.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Looks up the alternate IDs of queued transfers, for banks that may have {@link LegacyClaims}. A
 * transfer whose alternate ID is an alias of its ID is sent under the ID alone. With both keys it
 * would be recorded as a duplicate of that alias, and could never be paid. Runs on the connection's
 * thread.
 */
final class ClaimCheck {
  private final Scheduler scheduler;
  private final TrustedState trustedState;
  private final Set<BankQueue> banksWithLookup = new HashSet<>();

  ClaimCheck(Scheduler scheduler, TrustedState trustedState) {
    this.scheduler = scheduler;
    this.trustedState = trustedState;
  }

  /**
   * Returns whether the oldest submission of {@code bank} can be sent. If not, a look-up is
   * running, which calls {@code onFinished} whether or not it succeeds.
   */
  boolean checkQueue(ClusterSession session, BankQueue bank, Runnable onFinished) {
    if (!bank.isBlockedByClaimCheck()) {
      return true;
    }
    if (banksWithLookup.add(bank)) {
      startLookup(session, bank, onFinished);
    }
    return false;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startLookup(ClusterSession session, BankQueue bank, Runnable onFinished) {
    List<Submission> batch = bank.listUncheckedSubmissions(AbsenceStatement.MAX_ID_COUNT);
    List<UUID> keys = batch.stream().map(ClaimCheck::getAlternateId).distinct().toList();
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
                      banksWithLookup.remove(bank);
                      onFinished.run();
                    }));
  }

  private static void applyResults(Submission submission, LookupResults results) {
    UUID alternateId = getAlternateId(submission);
    if (!results.isDecided(alternateId)) {
      return;
    }
    submission.markClaimChecked();
    TransferReceipt entry = results.getEntries().get(alternateId);
    if (entry != null
        && LegacyClaims.isClaim(entry.getTransfer())
        && submission.getTransfer().id().equals(LegacyClaims.findTargetId(entry.getTransfer()))) {
      submission.addEntry(alternateId, entry);
      submission.omitAlternateId();
    }
  }

  private static UUID getAlternateId(Submission submission) {
    return requireNonNull(submission.getTransfer().alternateId());
  }
}
