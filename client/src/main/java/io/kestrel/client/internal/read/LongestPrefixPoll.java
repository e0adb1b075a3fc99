package io.kestrel.client.internal.read;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the longest ledger that a reachable voter of one cluster proves. It serves reads while no
 * quorum of the home confirms that they are current.
 */
final class LongestPrefixPoll implements VoterPoll.Counter {
  private record Claim(ReplicaLink link, ReplicaState state) {
    long getSize() {
      return state.getLedgerSize();
    }
  }

  private final ClusterSession session;
  private final ReadBasis basis;

  /** The voters' states when the poll began, the largest ledger first. */
  private final List<Claim> claims = new ArrayList<>();

  private @Nullable Checkpoint head;

  LongestPrefixPoll(ClusterSession session, ReadBasis basis) {
    this.session = session;
    this.basis = basis;
    for (ReplicaLink link : session.getSelector().listResponsiveVoters()) {
      claims.add(new Claim(link, requireNonNull(link.getState())));
    }
    claims.sort(Comparator.comparingLong(Claim::getSize).reversed());
  }

  /** Completes with nothing if no voter proves a ledger that the client may accept. */
  CompletableFuture<Optional<Checkpoint>> start(Scheduler scheduler, CallContext callContext) {
    List<ReplicaLink> voters =
        claims.stream()
            .filter(claim -> claim.getSize() >= basis.getMinSize())
            .map(Claim::link)
            .toList();
    if (voters.isEmpty()) {
      if (!claims.isEmpty()) {
        callContext.recordFailure(createBehindFailure(claims.get(0).getSize(), basis.getMinSize()));
      }
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return VoterPoll.start(
            scheduler, callContext, session, voters, basis.createCheckpointCall(session), 1, this)
        .thenApply(isDecided -> Optional.ofNullable(head));
  }

  static Failure createBehindFailure(long ledgerSize, long minSize) {
    return Failures.create(
        ErrorCode.BEHIND,
        "the reachable replicas have ledgerSize=%d, expected at least ledgerSize=%d, which this client has verified"
            .formatted(ledgerSize, minSize));
  }

  @Override
  public boolean addReply(ReplicaLink link, ServerFrame reply) {
    Checkpoint checkpoint = basis.verifyEntries(session, reply.getEntries()).checkpoint();
    head = head == null || checkpoint.size() > head.size() ? checkpoint : head;
    return head.size() >= claims.get(0).getSize();
  }
}
