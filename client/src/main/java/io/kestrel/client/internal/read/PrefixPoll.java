package io.kestrel.client.internal.read;

import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the ledger extends an untrusted tree head. One valid consistency proof shows that
 * it does. Invalid ones from f + 1 voters show that it does not, since one of those is correct.
 */
final class PrefixPoll implements VoterPoll.Counter {
  private final ClusterSession session;
  private final ReadBasis basis;
  private final Set<ReplicaLink> denyingVoters = new HashSet<>();
  private @Nullable Checkpoint extension;

  /** {@code basis} has the untrusted tree head as its previous head. */
  PrefixPoll(ClusterSession session, ReadBasis basis) {
    this.session = session;
    this.basis = basis;
  }

  /** Completes with nothing if too few voters answer. */
  CompletableFuture<Optional<Verified<Checkpoint>>> start(
      Scheduler scheduler, CallContext callContext) {
    int voterCount = session.getConfiguration().getWeakQuorumSize();
    return VoterPoll.start(
            scheduler, callContext, session, basis.createCheckpointCall(session), voterCount, this)
        .thenApply(
            isDecided -> {
              if (isDecided && extension == null) {
                throw new CallFailedException(
                    ErrorCode.NOT_FOUND,
                    "the checkpoint is not a prefix of the ledger, according to voterCount=%d"
                        .formatted(denyingVoters.size()));
              }
              return Optional.ofNullable(extension).map(head -> new Verified<>(head, head));
            });
  }

  @Override
  public boolean addReply(ReplicaLink link, ServerFrame reply) {
    // A checkpoint of another epoch fails the call, and is no denial.
    session.verifyCheckpoint(reply.getEntries().getCheckpoint());
    try {
      extension = basis.verifyEntries(session, reply.getEntries()).checkpoint();
      return true;
    } catch (VerificationException invalidProof) {
      denyingVoters.add(link);
      denyingVoters.retainAll(session.getLinks());
      return denyingVoters.size() >= session.getConfiguration().getWeakQuorumSize();
    }
  }
}
