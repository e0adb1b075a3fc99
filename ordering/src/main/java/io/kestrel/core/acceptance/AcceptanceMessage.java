package io.kestrel.core.acceptance;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;

/** A message of {@link Topic#ACCEPTANCES}. None is repeated, since the headers follow anyway. */
public sealed interface AcceptanceMessage extends Encodable {
  int VERSION = 1;

  /** The wire tag of a message. */
  enum Type {
    VOTE_REQUEST,
    VOTES
  }

  /** The leader's request to vote for {@code cut}, and to send the vote to {@code receivers}. */
  record VoteRequest(CutId cut, List<PublicKey> receivers) implements AcceptanceMessage {
    static final int MAX_RELAY_COUNT = 12;
    static final int MAX_RECEIVER_COUNT =
        MAX_RELAY_COUNT + AcceptanceVoter.MAX_BROADCAST_VOTER_COUNT;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.VOTE_REQUEST).write(cut).writeList(receivers);
    }
  }

  /** The sender's own vote, or the votes of a quorum that it passes on in its cluster. */
  record Votes(List<AcceptanceVote> votes) implements AcceptanceMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.VOTES).writeList(votes);
    }
  }

  static AcceptanceMessage decode(ByteReader reader) {
    reader.expectVersion("acceptance message", VERSION);
    return switch (reader.readEnum(Type.values())) {
      case VOTE_REQUEST ->
          new VoteRequest(
              CutId.decode(reader),
              reader.readList(VoteRequest.MAX_RECEIVER_COUNT, PublicKey::decode));
      case VOTES ->
          new Votes(reader.readList(AcceptanceVoter.MAX_VOTER_COUNT, AcceptanceVote::decode));
    };
  }
}
