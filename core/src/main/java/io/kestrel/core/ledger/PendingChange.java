package io.kestrel.core.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * A requested change of voters that has not taken effect. It adds a learner, removes a voter, or
 * both.
 *
 * @param position the entry of the command that requested it
 */
public record PendingChange(
    long position,
    @Nullable String addedName,
    @Nullable String removedName,
    boolean allowLowerFaultTolerance)
    implements Encodable {
  static PendingChange decode(ByteReader reader) {
    return new PendingChange(
        reader.readNonNegativeLong("position"),
        reader.readOptional(nameReader -> nameReader.readString(Names.MAX_NAME_BYTES)),
        reader.readOptional(nameReader -> nameReader.readString(Names.MAX_NAME_BYTES)),
        reader.readBoolean());
  }

  public boolean involvesMember(String name) {
    return name.equals(addedName) || name.equals(removedName);
  }

  boolean isMadeBetween(Configuration current, Configuration next) {
    return (addedName == null || hasVoter(next, addedName))
        && (removedName == null
            || (hasVoter(current, removedName) && !hasVoter(next, removedName)));
  }

  private static boolean hasVoter(Configuration configuration, String name) {
    return configuration.voters().stream().anyMatch(voter -> voter.member().name().equals(name));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(position);
    writeName(writer, addedName);
    writeName(writer, removedName);
    writer.writeBoolean(allowLowerFaultTolerance);
  }

  private static void writeName(ByteWriter writer, @Nullable String name) {
    writer.writeOptional(name == null ? null : nameWriter -> nameWriter.writeString(name));
  }
}
