package io.kestrel.core.proposal;

import io.kestrel.core.chain.Chain;
import io.kestrel.protocol.crypto.PublicKey;
import org.jspecify.annotations.Nullable;

/** Judges the leader's batches for {@link LocalAgreement}. */
public interface LeaderObserver {
  void onLeaderChanged();

  /**
   * Takes one sample, and returns the reason to replace the leader, or null.
   *
   * @param ownSyncNanos the time of this voter's sync, by which any leader's batch would be late
   */
  @Nullable String sampleLeader(
      Chain chain, PublicKey leader, long ownSyncNanos, long eventLoopLagNanos);
}
