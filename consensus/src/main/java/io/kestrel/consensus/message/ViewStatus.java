package io.kestrel.consensus.message;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import org.jspecify.annotations.Nullable;

/**
 * The sender's state, sent when it enters a view, suspects the leader or is stalled, and to a peer
 * that is behind. A cluster that commits steadily sends none.
 *
 * @param voting whether the sender may vote in {@code round}
 * @param syncNanos how long the sender's writes take to become durable, or {@link #UNAVAILABLE}
 * @param lockView the view of the sender's lock at this height, or {@link #NO_LOCK}
 * @param timeoutCertificate the suspicions that ended the previous view; absent in view 0
 * @param suspicion the sender's timeout vote, while it asks for this view to end
 * @param leaderVote the prepare vote in the proposal that the sender holds, which exposes a leader
 *     that sent different proposals
 */
public record ViewStatus(
    Round round,
    boolean voting,
    long syncNanos,
    long lockView,
    @Nullable SignatureSet timeoutCertificate,
    @Nullable Signature suspicion,
    @Nullable SignedVote leaderVote)
    implements RoundMessage {
  public static final long NO_LOCK = -1;

  /** The sender's disk hangs, it has no signing key, or its restart protocol has not finished. */
  public static final long UNAVAILABLE = Long.MAX_VALUE;

  private static final int TIMEOUT_VOTE_VERSION = 1;

  /** Returns what a voter signs under {@link Domain#TIMEOUT_VOTE} to ask that {@code view} end. */
  public static Encodable createTimeoutVote(Configuration configuration, long view) {
    return writer -> {
      writer.writeByte(TIMEOUT_VOTE_VERSION).writeShort(configuration.clusterId());
      writer.writeLong(configuration.epoch()).writeLong(view);
    };
  }

  static ViewStatus decodeBody(ByteReader reader) {
    return new ViewStatus(
        Round.decode(reader),
        reader.readBoolean(),
        reader.readNonNegativeLong("syncNanos"),
        reader.readLong(),
        reader.readOptional(SignatureSet::decode),
        reader.readOptional(Signature::decode),
        reader.readOptional(SignedVote::decode));
  }

  @Override
  public Type getType() {
    return Type.VIEW_STATUS;
  }

  @Override
  public void encodeBody(ByteWriter writer) {
    writer.write(round).writeBoolean(voting).writeLong(syncNanos).writeLong(lockView);
    writer.writeOptional(timeoutCertificate).writeOptional(suspicion).writeOptional(leaderVote);
  }
}
