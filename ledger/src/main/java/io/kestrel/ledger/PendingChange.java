package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import org.jspecify.annotations.Nullable;

/**
 * A requested change of voters that has not taken effect. It adds a learner, removes a voter, or
 * both; or it changes a voter's addresses.
 *
 * @param position the entry of the command that requested it
 * @param movedMember the voter with its new addresses
 */
public record PendingChange(
    long position,
    @Nullable String addedName,
    @Nullable String removedName,
    boolean allowLowerFaultTolerance,
    @Nullable Member movedMember) {
  PendingChange(
      long position,
      @Nullable String addedName,
      @Nullable String removedName,
      boolean allowLowerFaultTolerance) {
    this(position, addedName, removedName, allowLowerFaultTolerance, null);
  }

  static PendingChange decode(ByteReader reader, int formatVersion) {
    return new PendingChange(
        reader.readNonNegativeLong("position"),
        reader.readOptional(nameReader -> nameReader.readString(Names.MAX_NAME_BYTES)),
        reader.readOptional(nameReader -> nameReader.readString(Names.MAX_NAME_BYTES)),
        reader.readBoolean(),
        formatVersion >= 2 ? reader.readOptional(Member::decode) : null);
  }

  public boolean involvesMember(String name) {
    return changesVoteOf(name) || (movedMember != null && movedMember.name().equals(name));
  }

  boolean changesVoteOf(String name) {
    return name.equals(addedName) || name.equals(removedName);
  }

  boolean isMadeBetween(Configuration current, Configuration next) {
    if (movedMember != null) {
      return next.hasMember(movedMember);
    }
    return (addedName == null || hasVoter(next, addedName))
        && (removedName == null
            || (hasVoter(current, removedName) && !hasVoter(next, removedName)));
  }

  private static boolean hasVoter(Configuration configuration, String name) {
    return configuration.voters().stream().anyMatch(voter -> voter.member().name().equals(name));
  }

  void encode(ByteWriter writer, int formatVersion) {
    writer.writeLong(position);
    writeName(writer, addedName);
    writeName(writer, removedName);
    writer.writeBoolean(allowLowerFaultTolerance);
    if (formatVersion >= 2) {
      writer.writeOptional(movedMember);
    }
  }

  private static void writeName(ByteWriter writer, @Nullable String name) {
    writer.writeOptional(name == null ? null : nameWriter -> nameWriter.writeString(name));
  }
}
