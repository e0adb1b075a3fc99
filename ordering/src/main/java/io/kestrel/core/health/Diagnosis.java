package io.kestrel.core.health;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * What a replica has measured about itself in the last seconds, and concludes from it.
 *
 * @param voting whether its votes can be part of a quorum now
 * @param lacksHistory whether its disk cannot replace another voter's as a copy of the history
 * @param syncMicros the median time until a vote state is durable
 * @param eventLoopLagMicros the longest delay of a timer
 * @param voteDelayMicros the median time that its validation and its sync add to a round
 * @param lossPerMillion the packet loss that its connections to f + 1 voters reach
 */
public record Diagnosis(
    Cause cause,
    boolean voting,
    boolean lacksHistory,
    long syncMicros,
    long eventLoopLagMicros,
    long voteDelayMicros,
    long lossPerMillion)
    implements Encodable {
  static Diagnosis createSilent(boolean lacksHistory) {
    return new Diagnosis(Cause.SILENT, /* voting= */ false, lacksHistory, 0, 0, 0, 0);
  }

  static Diagnosis decode(ByteReader reader) {
    return new Diagnosis(
        reader.readEnum(Cause.values()),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readNonNegativeLong("syncMicros"),
        reader.readNonNegativeLong("eventLoopLagMicros"),
        reader.readNonNegativeLong("voteDelayMicros"),
        reader.readNonNegativeLong("lossPerMillion"));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeEnum(cause).writeBoolean(voting).writeBoolean(lacksHistory).writeLong(syncMicros);
    writer.writeLong(eventLoopLagMicros).writeLong(voteDelayMicros).writeLong(lossPerMillion);
  }
}
