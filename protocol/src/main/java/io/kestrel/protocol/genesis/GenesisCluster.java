package io.kestrel.protocol.genesis;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A cluster with which the network starts.
 *
 * @param name the region's name
 * @param engineName the local agreement protocol that its voters run
 * @param operators who may change its members
 */
public record GenesisCluster(
    String name, String engineName, OperatorSet operators, List<GenesisVoter> voters)
    implements Encodable {
  /** The agreement engines that a cluster can name. */
  public static final List<String> ENGINE_NAMES = List.of("linear", "pbft");

  public GenesisCluster {
    voters = List.copyOf(voters);
    validateDefinition(name, engineName, voters.stream().map(GenesisVoter::member).toList());
  }

  /** Throws {@link IllegalArgumentException} unless a cluster can start with these values. */
  public static void validateDefinition(String name, String engineName, List<Member> members) {
    Names.validateName("region name", name);
    Names.validateName("engine of region " + name, engineName);
    if (members.size() < Configuration.MIN_VOTER_COUNT
        || members.size() > Configuration.MAX_VOTER_COUNT) {
      throw new IllegalArgumentException(
          "region %s has voterCount=%d, expected %d to %d"
              .formatted(
                  name,
                  members.size(),
                  Configuration.MIN_VOTER_COUNT,
                  Configuration.MAX_VOTER_COUNT));
    }
    Set<String> names = new HashSet<>();
    Set<PublicKey> identityKeys = new HashSet<>();
    for (Member member : members) {
      Names.validateMember(member);
      if (!names.add(member.name()) || !identityKeys.add(member.identityKey())) {
        throw new IllegalArgumentException(
            "voter %s of region %s repeats a name or identityKey=%s, expected both to be unique"
                .formatted(member.name(), name, member.identityKey()));
      }
    }
  }

  public static GenesisCluster decode(ByteReader reader) {
    return reader.readValidated(
        () ->
            new GenesisCluster(
                reader.readString(Names.MAX_NAME_BYTES),
                reader.readString(Names.MAX_NAME_BYTES),
                OperatorSet.decode(reader),
                reader.readList(Configuration.MAX_VOTER_COUNT, GenesisVoter::decode)));
  }

  Configuration createConfiguration(int clusterId) {
    List<Voter> firstVoters =
        voters.stream()
            .map(voter -> new Voter(voter.member(), voter.epochKeys().get(0), true))
            .toList();
    return new Configuration(clusterId, 0, firstVoters, 0);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(name).writeString(engineName).write(operators).writeList(voters);
  }
}
