package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;

/**
 * What a voter has observed about another member of its cluster. The ledger acts on it once a
 * quorum has signed the same bytes.
 *
 * @param revision that of the cluster's rotation state, which prevents a replay
 * @param timestampMillis the signer's chain time, rounded down so that all signers use one value
 * @param subject the identity key of the observed member
 */
public record Observation(
    int clusterId, long epoch, long revision, long timestampMillis, Kind kind, PublicKey subject)
    implements VoterStatement {
  /** The ordinal is signed. */
  public enum Kind {
    /** The voter has been silent for the policy's time. */
    VOTER_UNREACHABLE,
    /** The spare has made no progress for the policy's time, and is to be dropped. */
    SPARE_STALLED,
    /** The former voter is silent, and f + 1 current voters store its history. */
    DISK_RELEASED,
    /** The same as {@link #SPARE_STALLED}, while no later spare can take over yet. */
    FURTHER_SPARE_NEEDED
  }

  public static Observation decode(ByteReader reader) {
    return new Observation(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readNonNegativeLong("revision"),
        reader.readNonNegativeLong("timestampMillis"),
        reader.readEnum(Kind.values()),
        PublicKey.decode(reader));
  }

  @Override
  public Domain getDomain() {
    return Domain.OBSERVATION;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeShort(clusterId).writeLong(epoch).writeLong(revision).writeLong(timestampMillis);
    writer.writeEnum(kind).write(subject);
  }
}
