package io.kestrel.client.internal.submission;

import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.internal.lookup.TransferLookup;
import io.kestrel.client.internal.read.ReadBasis;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the outcome of requests that cannot be sent again: expired ones, and those of a cluster
 * that takes no writes. A bank has one look-up at a time, over many requests, so that the end of an
 * outage costs a few signatures per bank rather than per request.
 */
public final class RequestResolver {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A request follows its bank out of a retired region. After a power loss, correct voters may have
   * yet to execute the bank's or the key's registration again.
   */
  private static final Set<ErrorCode> TRANSIENT_CODES =
      EnumSet.of(ErrorCode.WRONG_REGION, ErrorCode.UNKNOWN_BANK, ErrorCode.UNKNOWN_KEY);

  private final Scheduler scheduler;
  private final TrustedState trustedState;
  private final SentIdRecorder sentIds;
  private final RefusalCheck refusals;
  private final PaymentFollower follower;
  private final AbsenceBasis absenceBasis;
  private final Set<BankQueue> busyBanks = new HashSet<>();

  public RequestResolver(
      Scheduler scheduler,
      TrustedState trustedState,
      SentIdRecorder sentIds,
      RefusalCheck refusals,
      PaymentFollower follower,
      AbsenceBasis absenceBasis) {
    this.scheduler = scheduler;
    this.trustedState = trustedState;
    this.sentIds = sentIds;
    this.refusals = refusals;
    this.follower = follower;
    this.absenceBasis = absenceBasis;
  }

  /**
   * Has the transfers of a request in the wrong format signed again, or refused once that is safe.
   */
  void requeueRequest(SentRequest request) {
    request.finish();
    Failure cause =
        Failures.create(
            ErrorCode.BEHIND,
            "the voters expected another request version: " + request.explainAbsence().getCode());
    for (Submission submission : request.listOpenSubmissions()) {
      refusals.refuseSubmission(submission, cause);
    }
  }

  /** Starts look-ups for {@code requests}, which are oldest first, and of one session per bank. */
  void resolveRequests(List<SentRequest> requests) {
    Map<BankQueue, List<SentRequest>> requestsByBank = new LinkedHashMap<>();
    for (SentRequest request : requests) {
      if (!busyBanks.contains(request.getBank())) {
        requestsByBank.computeIfAbsent(request.getBank(), bank -> new ArrayList<>()).add(request);
      }
    }
    requestsByBank.forEach(this::startLookup);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startLookup(BankQueue bank, List<SentRequest> candidates) {
    ClusterSession session = candidates.get(0).getSession();
    Predicate<AbsenceBasis.Coverage> isSufficient =
        coverage -> absenceBasis.coversLatestMove(coverage, bank, session);
    busyBanks.add(bank);
    absenceBasis
        .readCoverage(bank, isSufficient)
        // The look-up reports why the bank cannot read.
        .exceptionally(failure -> AbsenceBasis.Coverage.NONE)
        .thenCompose(coverage -> lookUpRequests(bank, candidates))
        .whenComplete(
            (isDecided, failure) -> {
              long delayNanos = Boolean.TRUE.equals(isDecided) ? 0 : RETRY_DELAY_NANOS;
              scheduler.schedule(delayNanos, () -> busyBanks.remove(bank));
            });
  }

  private CompletableFuture<Boolean> lookUpRequests(BankQueue bank, List<SentRequest> candidates) {
    List<SentRequest> requests = new ArrayList<>();
    List<Submission> submissions = new ArrayList<>();
    int idCount = 0;
    for (SentRequest request : candidates) {
      if (idCount >= AbsenceStatement.MAX_ID_COUNT) {
        break;
      }
      requests.add(request);
      for (Submission submission : request.listOpenSubmissions()) {
        idCount += submission.getIds().size();
        if (idCount <= AbsenceStatement.MAX_ID_COUNT) {
          submissions.add(submission);
        }
      }
    }
    // A replaced request of a retired cluster may expire far ahead of this cluster's chain time.
    // RefusalCheck sends its IDs again, and refuses none of them before that expiry.
    long beforeMillis =
        requests.stream().mapToLong(SentRequest::getExpiryMillis).max().orElse(0) + 1;
    SubmissionIndex index = new SubmissionIndex(bank.getBankId(), submissions, follower);
    if (index.listIds().isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    ClusterSession session = requests.get(0).getSession();
    AbsenceBasis.Scope scope =
        absenceBasis.createScope(bank, session, trustedState.getState().networkEpoch());
    return new TransferLookup(
            session,
            new ReadBasis(trustedState),
            bank.getBankId(),
            index.listIds(),
            beforeMillis,
            index)
        .start(scheduler, new CallContext(bank::getPrincipal))
        .whenComplete(
            (isDecided, failure) ->
                Callbacks.runForEach(
                    requests,
                    request -> finishRequest(request, index, beforeMillis, scope, failure)));
  }

  private void finishRequest(
      SentRequest request,
      SubmissionIndex index,
      long beforeMillis,
      AbsenceBasis.Scope scope,
      @Nullable Throwable failure) {
    // After a replacement, its submissions belong to a request that this look-up does not cover.
    if (request.isFinished()) {
      return;
    }
    List<Submission> absent =
        request.listOpenSubmissions().stream().filter(index::isAbsent).toList();
    request.removeSubmissions(Set.copyOf(absent));
    for (Submission submission : absent) {
      sentIds.recordAbsence(submission, beforeMillis, scope);
      refusals.refuseSubmission(submission, request.explainAbsence());
    }
    request.finishIfComplete();

    Failure cause = failure == null ? null : Failures.fromThrowable(failure);
    if (cause != null && !TRANSIENT_CODES.contains(cause.getCode())) {
      request.completeAsUnknown("its outcome cannot be read (" + Failures.describe(cause) + ")");
    }
  }
}
