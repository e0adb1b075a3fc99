package io.kestrel.core.pool;

import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the pool needs to exchange bundles within its cluster.
 *
 * @param signingKeys gives this replica's key in a configuration, or null
 * @param batchIntervalNanos gives the time between batches
 * @param requestIntervalNanos gives the time for three bundles of one receiver
 */
public record BundleContext(
    SigningContext signing,
    PeerDirectory directory,
    LeaderLocator leaderLocator,
    Function<Configuration, @Nullable PrivateKey> signingKeys,
    VerificationBudgets budgets,
    LongSupplier batchIntervalNanos,
    LongSupplier requestIntervalNanos,
    Environment environment) {
  /** A request's wait for a batch at the default interval. */
  private static final long BASE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int LAGS_PER_WAIT = 3;

  PublicKey getIdentityKey() {
    return directory.getIdentityKey();
  }

  @Nullable PublicKey findLeader() {
    return leaderLocator.findLeader();
  }

  /** Returns whether another replica leads. */
  boolean isFollowing() {
    PublicKey leader = findLeader();
    return leader != null && !leader.equals(getIdentityKey());
  }

  long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }

  /**
   * Returns how much longer a request may wait for a batch because the network is large or CPU is
   * short.
   */
  long getWaitToleranceNanos() {
    return Math.max(
            directory.scaleInterval(BASE_WAIT_NANOS), batchIntervalNanos.getAsLong() * 5 / 2)
        - BASE_WAIT_NANOS
        + LAGS_PER_WAIT * directory.getEventLoopLagNanos();
  }

  /** Sends {@code message} to each of {@code peers} but this replica. */
  void sendMessage(List<PublicKey> peers, Topic topic, byte[] message) {
    for (PublicKey peer : peers) {
      if (!peer.equals(getIdentityKey())) {
        environment.network().send(peer, topic, message);
      }
    }
  }
}
