package io.kestrel.client.internal;

import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Delays an answer until the additions and retirements that the voters report are verified and
 * saved. A short-lived client would otherwise end first, and keep trusting a retired region's keys.
 * Runs on the connection's thread.
 */
public final class TopologyWait {
  /** Some calls work without a quorum, and so without a proof of the change. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final Router router;
  private final TrustedState trustedState;

  // The highest network epoch that a call has waited for, and when that wait began.
  private long awaitedEpoch = -1;
  private long waitStartNanos;

  TopologyWait(Scheduler scheduler, Router router, TrustedState trustedState) {
    this.scheduler = scheduler;
    this.router = router;
    this.trustedState = trustedState;
  }

  /** Never fails: a read reports a failure of the store itself, and other calls do not need it. */
  public CompletableFuture<Void> awaitSavedTopology(CallContext callContext) {
    return callContext
        .waitUntilPresent(
            scheduler,
            CHECK_INTERVAL_NANOS,
            () -> mustWait() ? Optional.empty() : Optional.of(true))
        .thenCompose(ignored -> trustedState.saveTopology().exceptionally(failure -> null));
  }

  private boolean mustWait() {
    ClusterSession session = router.findReadSession();
    if (session == null) {
      return false;
    }
    long reportedEpoch = session.computeLowerBound(ReplicaState::getNetworkEpoch);
    boolean isConnecting = !session.isConfirmed() && !session.lacksLiveQuorum();
    if (reportedEpoch <= trustedState.getState().networkEpoch() && !isConnecting) {
      return false;
    }
    if (reportedEpoch > awaitedEpoch) {
      awaitedEpoch = reportedEpoch;
      waitStartNanos = scheduler.getMonotonicNanos();
    }
    return scheduler.getMonotonicNanos() - waitStartNanos < TIMEOUT_NANOS;
  }
}
