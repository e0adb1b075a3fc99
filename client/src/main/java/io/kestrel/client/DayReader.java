package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.session.CallContext;
import io.kestrel.client.session.ClusterSession;
import io.kestrel.client.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.GetClosedDay;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ClosedDay;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One call's reads of a closed day, under one checkpoint. Runs on the connection's thread. */
record DayReader(ConnectionCore core, CallContext callContext, Checkpoint head) {
  /** Has f + 1 voters state the positions of {@code date}. */
  CompletableFuture<ClosedDay> readDay(LocalDate date) {
    return callContext.retryUntilPresent(core.getScheduler(), () -> pollDay(date));
  }

  CompletableFuture<DayStatement> readStatement(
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
                              scan.getNextPosition()));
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
            call,
            configuration.getWeakQuorumSize(),
            counter)
        .thenApply(
            isDecided ->
                isDecided ? Optional.of(answers.get(answers.size() - 1)) : Optional.empty());
  }
}
