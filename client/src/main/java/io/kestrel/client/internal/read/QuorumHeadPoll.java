package io.kestrel.client.internal.read;

import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the largest checkpoint that a quorum of one cluster's voters supplies. The quorum includes
 * a signer of each receipt, but that one may lie, so the checkpoint does not make a read current.
 */
final class QuorumHeadPoll implements VoterPoll.Counter {
  private final ClusterSession session;
  private final ReadBasis basis;
  private final int quorumSize;
  private @Nullable Checkpoint head;
  private int replyCount;

  QuorumHeadPoll(ClusterSession session, ReadBasis basis) {
    this.session = session;
    this.basis = basis;
    this.quorumSize = session.getConfiguration().getQuorumSize();
  }

  /** Completes with nothing if no quorum answers. */
  CompletableFuture<Optional<Checkpoint>> start(Scheduler scheduler, CallContext callContext) {
    return VoterPoll.start(
            scheduler, callContext, session, basis.createCheckpointCall(session), quorumSize, this)
        .thenApply(isDecided -> isDecided ? Optional.ofNullable(head) : Optional.empty());
  }

  @Override
  public boolean addReply(ReplicaLink link, ServerFrame reply) {
    Checkpoint checkpoint = basis.verifyEntries(session, reply.getEntries()).checkpoint();
    head = head == null || checkpoint.size() > head.size() ? checkpoint : head;
    return ++replyCount >= quorumSize;
  }
}
