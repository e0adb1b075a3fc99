package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.membership.Member;
import java.util.List;

/**
 * What the ledger knows of one member. Only this package changes an instance, and only before it
 * publishes it, so callers may keep one and read it on any thread.
 */
public final class MemberState implements Encodable {
  /** Snapshots store the ordinal. */
  private enum Progress {
    NONE,
    COMPLETE,
    KNOWS_ONLY_IDS
  }

  Member member;
  MemberRole role;
  boolean ready;
  boolean complete;

  /** Whether it knows every ID although it is not complete. */
  boolean knowsOnlyIds;

  /** Whether it has reported the loss of its keys, and no epoch lists one of the new ones yet. */
  boolean signingKeyLost;

  /** Whether the executed configuration lists the same key for it as the one before. */
  boolean signingKeyReused;

  List<PublicKey> epochKeys = List.of();
  long nextSequence;

  /** The chain time at which its budget for re-keying is full again. */
  long rekeyBudgetFullMillis;

  /** The chain time until which it may register no key, because it has submitted an invalid one. */
  long keysRefusedUntilMillis;

  private MemberState(Member member, MemberRole role, long nextSequence) {
    this.member = member;
    this.role = role;
    this.nextSequence = nextSequence;
  }

  static MemberState createGenesisVoter(GenesisVoter voter) {
    MemberState state = new MemberState(voter.member(), MemberRole.VOTER, 0);
    state.ready = true;
    state.complete = true;
    state.epochKeys = voter.getNextEpochKeys();
    return state;
  }

  /**
   * Sequence numbers start at the admitting entry's position. That exceeds every number used in an
   * earlier membership of the same key, so no state has to outlive a member to prevent a replay.
   */
  static MemberState createLearner(Member member, long position) {
    return new MemberState(member, MemberRole.LEARNER, position);
  }

  static MemberState decode(ByteReader reader, int formatVersion) {
    MemberState state =
        new MemberState(
            Member.decode(reader),
            reader.readEnum(MemberRole.values()),
            reader.readNonNegativeLong("nextSequence"));
    state.ready = reader.readBoolean();
    Progress progress = reader.readEnum(Progress.values());
    state.complete = progress == Progress.COMPLETE;
    state.knowsOnlyIds = progress == Progress.KNOWS_ONLY_IDS;
    state.signingKeyLost = reader.readBoolean();
    state.epochKeys = reader.readList(GenesisVoter.MAX_EPOCH_KEY_COUNT, PublicKey::decode);
    state.rekeyBudgetFullMillis = reader.readLong();
    state.keysRefusedUntilMillis = reader.readLong();
    state.signingKeyReused = formatVersion >= 2 && reader.readBoolean();
    return state;
  }

  MemberState copy() {
    MemberState copy = new MemberState(member, role, nextSequence);
    copy.ready = ready;
    copy.complete = complete;
    copy.knowsOnlyIds = knowsOnlyIds;
    copy.signingKeyLost = signingKeyLost;
    copy.signingKeyReused = signingKeyReused;
    copy.epochKeys = epochKeys;
    copy.rekeyBudgetFullMillis = rekeyBudgetFullMillis;
    copy.keysRefusedUntilMillis = keysRefusedUntilMillis;
    return copy;
  }

  void consumeOldestKey() {
    epochKeys = epochKeys.stream().skip(1).toList();
    signingKeyLost = false;
  }

  public Member getMember() {
    return member;
  }

  public String getName() {
    return member.name();
  }

  public PublicKey getIdentityKey() {
    return member.identityKey();
  }

  public MemberRole getRole() {
    return role;
  }

  public boolean isReady() {
    return ready;
  }

  /** A configuration shows this from its next epoch. */
  public boolean knowsAllIds() {
    return complete || knowsOnlyIds;
  }

  /** Returns whether it also stores all the history that its region requires. */
  public boolean isComplete() {
    return complete;
  }

  /** Returns its registered keys for future epochs, in the order of use. */
  public List<PublicKey> getEpochKeys() {
    return epochKeys;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  @Override
  public void encode(ByteWriter writer) {
    encode(writer, LedgerSnapshot.VERSION);
  }

  void encode(ByteWriter writer, int formatVersion) {
    writer.write(member).writeEnum(role).writeLong(nextSequence);
    Progress partial = knowsOnlyIds ? Progress.KNOWS_ONLY_IDS : Progress.NONE;
    writer
        .writeBoolean(ready)
        .writeEnum(complete ? Progress.COMPLETE : partial)
        .writeBoolean(signingKeyLost);
    writer.writeList(epochKeys).writeLong(rekeyBudgetFullMillis).writeLong(keysRefusedUntilMillis);
    if (formatVersion >= 2) {
      writer.writeBoolean(signingKeyReused);
    }
  }
}
