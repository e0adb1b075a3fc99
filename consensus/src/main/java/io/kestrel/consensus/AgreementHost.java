package io.kestrel.consensus;

import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.membership.Configuration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link AgreementEngine} needs from its replica. Callbacks run on the ordering thread, and
 * may run inside the call. A callback about a batch is dropped once the chain passes its height, or
 * when the same method is called for another batch.
 */
public interface AgreementHost {
  ChainTip getTip();

  /** Returns this replica's private key for {@code configuration}, or null if it has none. */
  @Nullable PrivateKey findSigningKey(Configuration configuration);

  void send(PublicKey peer, byte[] message);

  /** Returns whether {@code peer} is this replica, or is connected and has recently been heard. */
  boolean isPeerResponsive(PublicKey peer);

  /** Returns whether {@code voter}, which may be this replica, is slow, cold or leaving. */
  default boolean shouldAvoidAsLeader(PublicKey voter) {
    return false;
  }

  /** Returns for how long the oldest record that the leaders have left out has waited, or 0. */
  default long getBacklogAgeNanos() {
    return 0;
  }

  /** Returns how long events have recently waited for a core, or 0 if CPU is not short. */
  default long getEventLoopLagNanos() {
    return 0;
  }

  /** Returns a fresh batch that extends the tip, or null if none is due yet. */
  @Nullable Batch buildBatch();

  /**
   * Returns whether a correct leader would now certify a batch within a heartbeat interval. While
   * it would not, its silence is no reason to replace it.
   */
  boolean isProgressExpected();

  /**
   * Returns the time by which a correct leader proposes the work that this replica holds, or {@link
   * Long#MAX_VALUE} if it holds none.
   */
  long getProposalDueNanos();

  /**
   * Checks everything about a fresh proposal, its link to the tip included, fetching and waiting
   * for what the check needs. Calls {@code onValid} if this replica may prepare it, {@code
   * onInvalid} with the reason if it may not, and neither while it cannot tell.
   */
  void validateBatch(Batch batch, Runnable onValid, Consumer<String> onInvalid);

  /**
   * Appends {@code batch} to the log, and calls {@code onStored} once all that it imports is there
   * too. A vote state that is written after that becomes durable only together with them.
   */
  void storeBatch(Batch batch, Runnable onStored);

  /** Returns a batch above the tip that {@link #storeBatch} stored, also before a restart. */
  @Nullable Batch findStoredBatch(Hash headerHash);

  /** Replaces the engine's durable state, and calls {@code onDurable} once it is on disk. */
  void writeVoteState(byte[] voteState, Runnable onDurable);

  /** Appends {@code batch}, which extends the tip, with a certificate that the engine verified. */
  void commitBatch(Batch batch, Certificate certificate);

  /** Fetches the certified batches up to {@code height}, which {@code peer} claims to hold. */
  void requestCatchUp(PublicKey peer, long height);

  /** Has the cluster include {@code nonce} in a batch, retrying until it does. */
  void submitNonce(RestartNonce nonce);

  /** Reports that a message of {@code sizeBytes} from {@code peer} failed its verification. */
  void reportInvalidMessage(PublicKey peer, int sizeBytes);

  /** Reports a verified equivocation of a voter of the current epoch. */
  void reportEquivocation(Equivocation equivocation);
}
