package io.kestrel.client;

import io.kestrel.client.session.CallContext;
import io.kestrel.client.session.ClusterSession;
import io.kestrel.client.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.GetIdentity;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.IdentityStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One call's read of a {@link BankIdentity} from f + 1 voters. Runs on the connection's thread. */
record IdentityReader(ConnectionCore core, CallContext callContext, Checkpoint head, int bankId) {
  CompletableFuture<Verified<BankIdentity>> readIdentity() {
    return callContext
        .retryUntilPresent(core.getScheduler(), this::pollVoters)
        .thenApply(identity -> new Verified<>(identity, head));
  }

  private CompletableFuture<Optional<BankIdentity>> pollVoters() {
    ClusterSession session = core.getRouter().findReadSession();
    if (session == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    ClientFrame.Builder call =
        ClientFrame.newBuilder()
            .setMinSize(head.size())
            .setMinEpoch(session.getConfiguration().epoch())
            .setGetIdentity(GetIdentity.newBuilder().setBankId(bankId));
    List<IdentityStatement> answers = new ArrayList<>();
    VoterPoll.Counter counter =
        (link, reply) -> {
          IdentityStatement answer =
              session.verifyStatement(link, reply.getStatement(), IdentityStatement::decode);
          if (answer.bankId() != bankId || answer.minSize() != head.size()) {
            throw new VerificationException(
                "identity has bankId=%d minSize=%d, expected bankId=%d minSize=%d"
                    .formatted(answer.bankId(), answer.minSize(), bankId, head.size()));
          }
          answers.add(answer);
          return Collections.frequency(answers, answer)
              >= answer.getThreshold(session.getConfiguration());
        };
    int voterCount = session.getConfiguration().getWeakQuorumSize();
    return VoterPoll.start(core.getScheduler(), callContext, session, call, voterCount, counter)
        .thenApply(
            isDecided ->
                isDecided
                    ? Optional.of(convertStatement(answers.get(answers.size() - 1)))
                    : Optional.empty());
  }

  private static BankIdentity convertStatement(IdentityStatement statement) {
    return new BankIdentity(
        statement.migrationPosition(), statement.keyPolicy(), statement.rulesVersion());
  }
}
