package io.kestrel.client.internal.submission;

import io.kestrel.client.internal.read.FreshnessCheck;
import io.kestrel.client.internal.read.LedgerReads;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a proof of absence cover the entries that it rules out. One liar and one lagging voter are
 * f + 1 signers, so a look-up covers only the size that the connection had verified when it began.
 * A current head of the bank's home raises that size above every entry that was recorded before the
 * head was requested. Runs on the connection's thread.
 */
public final class AbsenceBasis {
  private static final long TIMEOUT_NANOS = FreshnessCheck.CONFIRMATION_TIMEOUT_NANOS;

  /**
   * What the absences of a look-up cover.
   *
   * @param headRequestNanos when the latest current head was requested, or null if there is none
   * @param includesMigration whether that head includes the bank's migration, after which no
   *     earlier release records a key
   * @param homeGeneration the bank's home generation when that head was requested
   */
  record Coverage(@Nullable Long headRequestNanos, boolean includesMigration, int homeGeneration) {
    static final Coverage NONE = new Coverage(null, false, 0);

    /** Returns whether it includes every entry that was recorded before {@code submission}. */
    boolean isCurrentFor(Submission submission) {
      return headRequestNanos != null && submission.getAgeNanos(headRequestNanos) >= 0;
    }

    boolean isCurrentAt(long timeNanos) {
      return headRequestNanos != null && headRequestNanos - timeNanos >= 0;
    }

    /** Returns whether it includes every entry of an earlier release before {@code submission}. */
    boolean includesHistoryOf(Submission submission) {
      return includesMigration || isCurrentFor(submission);
    }
  }

  /**
   * The home that signs an absence.
   *
   * @param homeGeneration the bank's generation if the signers must have reached it, or else 0
   */
  record Scope(int networkEpoch, int clusterId, int homeGeneration) {}

  private final Scheduler scheduler;
  private final Router router;
  private final LedgerReads reads;
  private final Map<BankQueue, Coverage> coverageByBank = new HashMap<>();

  public AbsenceBasis(Scheduler scheduler, Router router, LedgerReads reads) {
    this.scheduler = scheduler;
    this.router = router;
    this.reads = reads;
  }

  /**
   * Completes with the coverage of a look-up that starts then. Unless the bank's coverage {@code
   * isSufficient}, it first reads a current head. Without one in time, the coverage is unchanged.
   */
  CompletableFuture<Coverage> readCoverage(BankQueue bank, Predicate<Coverage> isSufficient) {
    Coverage known = getCoverage(bank);
    if (isSufficient.test(known)) {
      return CompletableFuture.completedFuture(known);
    }
    CallContext callContext = new CallContext(bank::getPrincipal);
    CompletableFuture<Coverage> result =
        confirmMigration(callContext, bank)
            .thenCompose(isMigrated -> readHead(callContext, bank, isMigrated));
    Cancellable timer = scheduler.schedule(TIMEOUT_NANOS, () -> result.complete(known));
    return result.whenComplete(
        (coverage, failure) -> {
          timer.cancel();
          callContext.finish();
        });
  }

  /** Returns whether a look-up in {@code session} gains nothing by a head after the bank's move. */
  boolean coversLatestMove(Coverage coverage, BankQueue bank, ClusterSession session) {
    return coverage.homeGeneration() == router.getHomeGeneration(bank.getBankId())
        || session.isUnavailable();
  }

  /** Returns the scope of a look-up in {@code session} that starts now. */
  Scope createScope(BankQueue bank, ClusterSession session, int networkEpoch) {
    int generation = getCoverage(bank).homeGeneration();
    boolean isCurrentHome =
        generation == router.getHomeGeneration(bank.getBankId())
            && session.equals(router.findBankSession(bank.getBankId()));
    return new Scope(networkEpoch, session.getClusterId(), isCurrentHome ? generation : 0);
  }

  Coverage getCoverage(BankQueue bank) {
    return coverageByBank.getOrDefault(bank, Coverage.NONE);
  }

  private CompletableFuture<Coverage> readHead(
      CallContext callContext, BankQueue bank, boolean isMigrated) {
    long requestNanos = scheduler.getMonotonicNanos();
    int homeGeneration = router.getHomeGeneration(bank.getBankId());
    return reads
        .readHomeHead(callContext, bank.getBankId())
        .thenApply(
            head -> {
              if (!head.freshness().isStale()) {
                coverageByBank.put(
                    bank,
                    new Coverage(
                        requestNanos,
                        isMigrated || getCoverage(bank).includesMigration(),
                        homeGeneration));
              }
              return getCoverage(bank);
            });
  }

  /** Completes with true if f + 1 voters have executed the bank's migration. */
  private CompletableFuture<Boolean> confirmMigration(CallContext callContext, BankQueue bank) {
    ClusterSession session = router.findBankSession(bank.getBankId());
    if (session == null
        || !bank.mayHaveHistory()
        || !bank.isMigrated()
        || getCoverage(bank).includesMigration()) {
      return CompletableFuture.completedFuture(false);
    }
    int voterCount = session.getConfiguration().getWeakQuorumSize();
    Set<ReplicaLink> confirmingVoters = new HashSet<>();
    return VoterPoll.start(
        scheduler,
        callContext,
        session,
        ClientFrame.newBuilder().setAuthenticate(Authenticate.getDefaultInstance()),
        voterCount,
        (link, reply) ->
            reply.getAcknowledgement().getBankMigrated()
                && confirmingVoters.add(link)
                && confirmingVoters.size() >= voterCount);
  }
}
