package io.kestrel.core.proposal;

import io.kestrel.consensus.LeaderTimeouts;
import io.kestrel.core.chain.Chain;
import io.kestrel.protocol.crypto.PublicKey;
import org.jspecify.annotations.Nullable;

/** Judges the leader's batches for {@link LocalAgreement}. */
public interface LeaderObserver {
  void onLeaderChanged();

  /** Takes one sample, and returns the reason to replace the leader, or null. */
  @Nullable String sampleLeader(Chain chain, PublicKey leader, LeaderTimeouts timeouts);
}
