package io.kestrel.client.internal.session;

import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetTopologyProof;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the additions and retirements of clusters, from ledger entries that any cluster proves.
 */
final class TopologyFollower implements FailoverCall.Exchange<Boolean> {
  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final Genesis genesis;
  private final Supplier<@Nullable ClusterSession> route;
  private final Runnable changeListener;
  private boolean isFetching;

  TopologyFollower(
      SessionEnvironment environment,
      TrustedState trustedState,
      Genesis genesis,
      Supplier<@Nullable ClusterSession> route,
      Runnable changeListener) {
    this.environment = environment;
    this.trustedState = trustedState;
    this.genesis = genesis;
    this.route = route;
    this.changeListener = changeListener;
  }

  /** Returns whether a correct voter of {@code session} has executed an unverified change. */
  boolean isBehind(ClusterSession session) {
    return session.computeLowerBound(ReplicaState::getNetworkEpoch) > getNetworkEpoch();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void onTick() {
    ClusterSession session = route.get();
    if (isFetching || session == null || !session.isConfirmed() || !isBehind(session)) {
      return;
    }
    isFetching = true;
    FailoverCall.start(
            environment.scheduler(),
            new CallContext(() -> null),
            route,
            FailoverCall.READ_TIMEOUT_NANOS,
            this)
        .whenComplete(
            (ignored, failure) -> {
              isFetching = false;
              changeListener.run();
            });
  }

  @Override
  public ClientFrame.Builder createFrame(ClusterSession session) {
    return ClientFrame.newBuilder()
        .setMinEpoch(session.getConfiguration().epoch())
        .setGetTopologyProof(GetTopologyProof.newBuilder().setFirstNetworkEpoch(getNetworkEpoch()));
  }

  @Override
  public Boolean verifyReply(ClusterSession session, ServerFrame reply) {
    int firstNetworkEpoch = getNetworkEpoch();
    Certified<Checkpoint> checkpoint = session.verifyCheckpoint(reply.getEntries().getCheckpoint());
    TopologyChange.listChanges(genesis, checkpoint, reply.getEntries(), firstNetworkEpoch)
        .forEach(change -> change.applyChange(trustedState, environment));
    if (getNetworkEpoch() == firstNetworkEpoch) {
      throw new CallFailedException(
          ErrorCode.BEHIND, "reply lacks the entry that ends networkEpoch=" + firstNetworkEpoch);
    }
    return true;
  }

  private int getNetworkEpoch() {
    return trustedState.getState().networkEpoch();
  }
}
