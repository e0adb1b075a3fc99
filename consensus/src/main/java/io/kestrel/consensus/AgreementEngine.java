package io.kestrel.consensus;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in its cluster's agreement. A deterministic, single-threaded state machine:
 * the methods here are its events, and {@link AgreementHost} carries out its effects. It lives
 * across epochs, and is passive during those in which the replica is not a voter.
 */
public interface AgreementEngine {
  /** Begins the restart protocol; the replica votes once that allows it. */
  void start();

  /** Handles a message; a malformed one throws {@link DecodeException}. */
  void onMessage(PublicKey sender, byte[] message);

  void onPeerDisconnected(PublicKey peer);

  /**
   * Reports that {@link AgreementHost#getTip} changed: by {@link AgreementHost#commitBatch}, by a
   * batch fetched from a peer, or by a snapshot. Never called from inside a call to the host.
   *
   * @param nonces the restart nonces in the batches that were appended
   */
  void onChainAdvanced(List<RestartNonce> nonces);

  /** Reports that {@link AgreementHost#buildBatch} may now return a batch. */
  void onBatchDue();

  /**
   * Votes to replace the leader, which has left out or delayed something that this replica holds.
   */
  void suspectLeader(String reason);

  /** If this replica leads, makes the cluster move to the next leader without a timeout. */
  void handOverLeadership();

  /** Returns whether the restart protocol has finished and is on disk, for a learner too. */
  boolean isRestartComplete();

  /** Returns the highest batch above the tip that this replica has voted to commit, if any. */
  @Nullable BatchHeader findLockedHeader();

  AgreementStatus getStatus();

  LeaderTimeouts getLeaderTimeouts();
}
