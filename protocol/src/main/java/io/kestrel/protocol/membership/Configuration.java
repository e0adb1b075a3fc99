package io.kestrel.protocol.membership;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The voters of one cluster during one epoch.
 *
 * @param firstLeaderIndex the voter at which the epoch's leader rotation starts. The leader that
 *     proposes the configuration chooses it, so that a change of epoch need not change the leader.
 */
public record Configuration(int clusterId, long epoch, List<Voter> voters, int firstLeaderIndex)
    implements Encodable {
  public static final int VERSION = 1;
  public static final int MIN_VOTER_COUNT = 4;
  public static final int MAX_VOTER_COUNT = 256;

  /** The ledger lists this many removed voters of a cluster, and then drops the oldest. */
  public static final int MAX_RETIRING_COUNT = 8;

  public Configuration {
    voters = List.copyOf(voters);
  }

  public static Configuration decode(ByteReader reader) {
    reader.expectVersion("configuration", VERSION);
    int clusterId = reader.readShort();
    long epoch = reader.readNonNegativeLong("epoch");
    List<Voter> voters = reader.readList(MAX_VOTER_COUNT, Voter::decode);
    int firstLeaderIndex = reader.readShort();
    if (voters.size() < MIN_VOTER_COUNT || firstLeaderIndex >= voters.size()) {
      throw new DecodeException(
          "configuration has voterCount=%d and firstLeaderIndex=%d, expected at least %d voters and the index of one"
              .formatted(voters.size(), firstLeaderIndex, MIN_VOTER_COUNT));
    }
    return new Configuration(clusterId, epoch, voters, firstLeaderIndex);
  }

  /** Returns f, the number of Byzantine voters that {@code voterCount} voters tolerate. */
  public static int computeFaultTolerance(int voterCount) {
    return (voterCount - 1) / 3;
  }

  public int getFaultTolerance() {
    return computeFaultTolerance(voters.size());
  }

  /** Returns n - f. Two quorums share a correct voter at every n; 2f + 1 does so only at 3f + 1. */
  public int getQuorumSize() {
    return voters.size() - getFaultTolerance();
  }

  /** Returns f + 1, the smallest number of voters that includes a correct one. */
  public int getWeakQuorumSize() {
    return getFaultTolerance() + 1;
  }

  /** Returns the index of the voter with {@code identityKey}, or -1. */
  public int findVoterIndex(PublicKey identityKey) {
    for (int index = 0; index < voters.size(); index++) {
      if (voters.get(index).getIdentityKey().equals(identityKey)) {
        return index;
      }
    }
    return -1;
  }

  public @Nullable Voter findVoter(PublicKey identityKey) {
    int index = findVoterIndex(identityKey);
    return index < 0 ? null : voters.get(index);
  }

  /** Returns whether {@code member} is a voter, with the same addresses. */
  public boolean hasMember(Member member) {
    Voter voter = findVoter(member.identityKey());
    return voter != null && voter.member().equals(member);
  }

  /** Returns the voters that {@code other} does not list, or lists with other addresses. */
  public List<Member> listMembersNotIn(Configuration other) {
    return voters.stream().map(Voter::member).filter(member -> !other.hasMember(member)).toList();
  }

  /** Returns this epoch's key of the voter with {@code identityKey}, or null if it lists none. */
  public @Nullable PublicKey findSigningKey(PublicKey identityKey) {
    Voter voter = findVoter(identityKey);
    return voter == null ? null : voter.signingKey();
  }

  /**
   * Returns the leader of {@code view}. It rotates over the voters that can lead, or over all if
   * none can.
   */
  public int getLeaderIndex(long view) {
    int eligibleCount = 0;
    for (Voter voter : voters) {
      eligibleCount += voter.canLead() ? 1 : 0;
    }
    int remainingTurns = Math.floorMod(view, eligibleCount == 0 ? voters.size() : eligibleCount);
    for (int index = firstLeaderIndex; ; index = (index + 1) % voters.size()) {
      if ((eligibleCount == 0 || voters.get(index).canLead()) && remainingTurns-- == 0) {
        return index;
      }
    }
  }

  public Configuration withFirstLeaderIndex(int index) {
    return new Configuration(clusterId, epoch, voters, index);
  }

  public Hash computeHash() {
    return Hash.compute(Domain.CONFIGURATION, toBytes());
  }

  /** Returns whether {@code signature} is by the signing key that this epoch lists at its index. */
  public boolean isValidSignature(
      SigningContext signing, Domain domain, Encodable message, VoterSignature signature) {
    if (signature.voterIndex() >= voters.size()) {
      return false;
    }
    PublicKey key = voters.get(signature.voterIndex()).signingKey();
    return key != null && signing.verify(key, domain, message, signature.signature());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch);
    writer.writeList(voters).writeShort(firstLeaderIndex);
  }
}
