package io.kestrel.client.internal.read;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.DayStatement;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetClosedDay;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ClosedDay;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One call's reads of a closed day, under one checkpoint. Runs on the connection's thread.
 *
 * @param minExecutedMillis only voters that have executed their chain up to this time are asked
 */
public record DayReader(
    ConnectionCore core, CallContext callContext, Checkpoint head, long minExecutedMillis) {
  /** A day that ends later than this after the home's chain time has not closed in any region. */
  private static final long CLOCK_MARGIN_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /**
   * Runs {@code read} on the latest ledger. The close of a day adds no entry, so even a current
   * ledger may be a cut behind it. An open day is therefore read again once a quorum has executed a
   * batch from after the first attempt.
   */
  public static <T> CompletableFuture<Verified<T>> readLatest(
      ConnectionCore core,
      CallContext callContext,
      LocalDate date,
      Function<DayReader, CompletableFuture<T>> read) {
    return readOnce(core, callContext, 0, read)
        .exceptionallyCompose(
            failure -> {
              ClusterSession session = core.getRouter().findReadSession();
              long endMillis =
                  date.plusDays(1).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
              if (session == null
                  || !(failure.getCause() instanceof CallFailedException failed)
                  || failed.getFailure().getCode() != ErrorCode.DAY_NOT_CLOSED
                  || endMillis > session.getChainTimeMillis() + CLOCK_MARGIN_MILLIS) {
                return CompletableFuture.failedFuture(failure);
              }
              long nextMillis = session.estimateChainTimeMillis() + 1;
              return callContext
                  .waitUntilPresent(
                      core.getScheduler(),
                      Router.TICK_NANOS,
                      () -> findReachedMillis(core.getRouter(), session, nextMillis))
                  .thenCompose(reachedMillis -> readOnce(core, callContext, reachedMillis, read));
            });
  }

  private static <T> CompletableFuture<Verified<T>> readOnce(
      ConnectionCore core,
      CallContext callContext,
      long minExecutedMillis,
      Function<DayReader, CompletableFuture<T>> read) {
    return core.getReads()
        .readWithinLimits(
            callContext,
            head ->
                read.apply(new DayReader(core, callContext, head, minExecutedMillis))
                    .thenApply(value -> new Verified<>(value, head)));
  }

  /**
   * Returns {@code timeMillis} once a quorum has executed it, or 0 if the next read will be stale.
   */
  private static Optional<Long> findReachedMillis(
      Router router, ClusterSession session, long timeMillis) {
    if (session.lacksLiveQuorum() || !session.equals(router.findReadSession())) {
      return Optional.of(0L);
    }
    return listExecutedVoters(session, timeMillis).size()
            >= session.getConfiguration().getQuorumSize()
        ? Optional.of(timeMillis)
        : Optional.empty();
  }

  private static List<ReplicaLink> listExecutedVoters(ClusterSession session, long timeMillis) {
    return session.getSelector().listResponsiveVoters().stream()
        .filter(link -> requireNonNull(link.getState()).getExecutedTimeMillis() >= timeMillis)
        .toList();
  }

  /** Has f + 1 voters state the positions of {@code date}. */
  public CompletableFuture<ClosedDay> readDay(LocalDate date) {
    return callContext.retryUntilPresent(core.getScheduler(), () -> pollDay(date));
  }

  public CompletableFuture<DayStatement> readStatement(
      ClosedDay day, long accountId, long firstPosition, int maxCount) {
    LedgerReads reads = core.getReads();
    long start = Math.max(firstPosition, day.firstPosition());
    CompletableFuture<BalanceStatement> openingRead =
        reads.readPastBalance(callContext, accountId, day.firstPosition());
    return reads
        .readPastBalance(callContext, accountId, day.endPosition())
        .thenCompose(
            closing -> {
              StatementScan scan = new StatementScan(closing, start, maxCount);
              return scan.readEntries(core, callContext, head)
                  .thenCombine(
                      openingRead,
                      (entries, opening) ->
                          new DayStatement(
                              day,
                              accountId,
                              closing.currency(),
                              opening.balance(),
                              closing.balance(),
                              entries,
                              scan.getNextPosition(),
                              opening.heldAmount(),
                              closing.heldAmount()));
            });
  }

  private CompletableFuture<Optional<ClosedDay>> pollDay(LocalDate date) {
    ClusterSession session = core.getRouter().findReadSession();
    if (session == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Configuration configuration = session.getConfiguration();
    GetClosedDay.Builder read =
        GetClosedDay.newBuilder().setEpochDay((int) date.toEpochDay()).setLedgerSize(head.size());
    requireNonNull(callContext.getPrincipal()).findBankId().ifPresent(read::setBankId);
    ClientFrame.Builder call =
        ClientFrame.newBuilder()
            .setMinSize(head.size())
            .setMinEpoch(configuration.epoch())
            .setGetClosedDay(read);
    List<ClosedDay> answers = new ArrayList<>();
    VoterPoll.Counter counter =
        (link, reply) -> {
          ClosedDay day = session.verifyStatement(link, reply.getStatement(), ClosedDay::decode);
          if (!day.date().equals(date) || day.endPosition() > head.size()) {
            throw new VerificationException(
                "closed day has date=%s endPosition=%d, expected date=%s and at most ledgerSize=%d"
                    .formatted(day.date(), day.endPosition(), date, head.size()));
          }
          answers.add(day);
          return Collections.frequency(answers, day)
              >= day.getThreshold(session.getConfiguration());
        };
    return VoterPoll.start(
            core.getScheduler(),
            callContext,
            session,
            listExecutedVoters(session, minExecutedMillis),
            call,
            configuration.getWeakQuorumSize(),
            counter)
        .thenApply(
            isDecided ->
                isDecided ? Optional.of(answers.get(answers.size() - 1)) : Optional.empty());
  }
}
