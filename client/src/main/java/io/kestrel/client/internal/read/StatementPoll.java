package io.kestrel.client.internal.read;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Reads a statement on which f + 1 voters agree, in a ledger that has reached {@code head}. Runs on
 * the connection's thread.
 */
public record StatementPoll(ConnectionCore core, CallContext callContext, Checkpoint head) {
  /** {@code answersCall} tells whether a statement is about what {@code call} asks. */
  public <T extends Statement> CompletableFuture<T> readStatement(
      ClientFrame.Builder call, Function<ByteReader, T> decoder, Predicate<T> answersCall) {
    return callContext.retryUntilPresent(
        core.getScheduler(), () -> pollVoters(call, decoder, answersCall));
  }

  private <T extends Statement> CompletableFuture<Optional<T>> pollVoters(
      ClientFrame.Builder call, Function<ByteReader, T> decoder, Predicate<T> answersCall) {
    ClusterSession session = core.getRouter().findReadSession();
    if (session == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<T> answers = new ArrayList<>();
    VoterPoll.Counter counter =
        (link, reply) -> {
          T answer = session.verifyStatement(link, reply.getStatement(), decoder);
          if (!answersCall.test(answer)) {
            throw new VerificationException(
                "the statement is for other arguments, expected those of call=%s at ledgerSize=%d"
                    .formatted(call.getCallCase(), head.size()));
          }
          answers.add(answer);
          return Collections.frequency(answers, answer)
              >= answer.getThreshold(session.getConfiguration());
        };
    Configuration configuration = session.getConfiguration();
    call.setMinSize(head.size()).setMinEpoch(configuration.epoch());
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
