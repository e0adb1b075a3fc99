package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The spares, the policy and the recent replacements of one cluster. Like {@link ClusterState}, an
 * instance changes only before it is published.
 */
public final class RotationState implements Encodable {
  /** Of former voters, and of former spares. */
  static final int MAX_FORMER_MEMBER_COUNT = 1024;

  @Nullable RotationPolicy policy;
  boolean isPaused;

  /** Counts the rotation commands, each of which voids the signed {@link Observation}s. */
  long revision;

  /** The commands of {@link Scope.AnyOperatorScope}; null before the first. */
  @Nullable OperatorState commands;

  /** In the order of approval. */
  final List<Spare> spares = new ArrayList<>();

  /** The identity keys of the voters that a quorum has found unreachable, in that order. */
  final Set<PublicKey> unreachableKeys = new LinkedHashSet<>();

  /** Those of the voters that have requested their retirement, in that order. */
  final Set<PublicKey> retirementKeys = new LinkedHashSet<>();

  /** The chain time from which each voter's age counts, oldest first. */
  final Map<PublicKey, Long> startMillisByVoter = new LinkedHashMap<>();

  /** The chain times at which the replacements of the last one's hour took effect, ascending. */
  final List<Long> changeTimesMillis = new ArrayList<>();

  final List<FormerMember> formerVoters = new ArrayList<>();
  final List<FormerMember> formerSpares = new ArrayList<>();

  RotationState() {}

  static RotationState decode(ByteReader reader) {
    RotationState state = new RotationState();
    state.policy = reader.readOptional(RotationPolicy::decode);
    state.isPaused = reader.readBoolean();
    state.revision = reader.readNonNegativeLong("revision");
    state.commands =
        reader.readOptional(source -> OperatorState.decode(source, LedgerSnapshot.VERSION));
    state.spares.addAll(reader.readList(RotationOperation.MAX_SPARE_COUNT, Spare::decode));
    state.unreachableKeys.addAll(reader.readList(Configuration.MAX_VOTER_COUNT, PublicKey::decode));
    state.retirementKeys.addAll(reader.readList(Configuration.MAX_VOTER_COUNT, PublicKey::decode));
    reader
        .readList(
            Configuration.MAX_VOTER_COUNT,
            source -> Map.entry(PublicKey.decode(source), source.readLong()))
        .forEach(start -> state.startMillisByVoter.put(start.getKey(), start.getValue()));
    state.changeTimesMillis.addAll(
        reader.readList(RotationPolicy.MAX_CHANGES_PER_HOUR, ByteReader::readLong));
    state.formerVoters.addAll(reader.readList(MAX_FORMER_MEMBER_COUNT, FormerMember::decode));
    state.formerSpares.addAll(reader.readList(MAX_FORMER_MEMBER_COUNT, FormerMember::decode));
    return state;
  }

  RotationState copy() {
    RotationState copy = new RotationState();
    copy.policy = policy;
    copy.isPaused = isPaused;
    copy.revision = revision;
    copy.commands = commands;
    copy.spares.addAll(spares);
    copy.unreachableKeys.addAll(unreachableKeys);
    copy.retirementKeys.addAll(retirementKeys);
    copy.startMillisByVoter.putAll(startMillisByVoter);
    copy.changeTimesMillis.addAll(changeTimesMillis);
    copy.formerVoters.addAll(formerVoters);
    copy.formerSpares.addAll(formerSpares);
    return copy;
  }

  public @Nullable RotationPolicy findPolicy() {
    return policy;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Returns whether the operators have set a policy or approved a spare that is still listed. */
  public boolean isConfigured() {
    return policy != null || !spares.isEmpty();
  }

  public long getRevision() {
    return revision;
  }

  /** Returns the unused spares, in the order of approval. */
  public List<Spare> getSpares() {
    return Collections.unmodifiableList(spares);
  }

  /** Returns the voters that left most recently under a policy, oldest first. */
  public List<FormerMember> getFormerVoters() {
    return Collections.unmodifiableList(formerVoters);
  }

  /** Returns the spares that left the pool unused most recently, oldest first. */
  public List<FormerMember> getFormerSpares() {
    return Collections.unmodifiableList(formerSpares);
  }

  public boolean isRetirementRequested(PublicKey identityKey) {
    return retirementKeys.contains(identityKey);
  }

  public boolean isUnreachable(PublicKey identityKey) {
    return unreachableKeys.contains(identityKey);
  }

  public @Nullable Spare findSpare(PublicKey identityKey) {
    return findFirst(spares, spare -> spare.getIdentityKey().equals(identityKey));
  }

  @Nullable Spare findSpareByName(String name) {
    return findFirst(spares, spare -> spare.getName().equals(name));
  }

  @Nullable FormerMember findFormerVoter(PublicKey identityKey) {
    return findFirst(formerVoters, former -> former.identityKey().equals(identityKey));
  }

  @Nullable FormerMember findFormerSpare(PublicKey identityKey) {
    return findFirst(formerSpares, former -> former.identityKey().equals(identityKey));
  }

  private static <T> @Nullable T findFirst(List<T> values, Predicate<T> condition) {
    return values.stream().filter(condition).findFirst().orElse(null);
  }

  /** Returns the sequence numbers of {@link Scope.AnyOperatorScope}, with the current operators. */
  OperatorState getCommands(OperatorSet regionOperators) {
    OperatorSet anyOperator = new OperatorSet(1, regionOperators.keys());
    return commands == null
        ? OperatorState.createInitial(anyOperator)
        : commands.withOperators(anyOperator);
  }

  /** Returns the next sequence number of {@link Scope.AnyOperatorScope}. */
  public long getNextSequence() {
    return commands == null ? 0 : commands.nextSequence();
  }

  /** Returns whether the voter's replacement was requested. */
  boolean removeRequests(PublicKey identityKey) {
    boolean wasUnreachable = unreachableKeys.remove(identityKey);
    return retirementKeys.remove(identityKey) || wasUnreachable;
  }

  /** A key that returns is in use again, and so is its disk. */
  void removeFormerMember(PublicKey identityKey) {
    formerVoters.removeIf(former -> former.identityKey().equals(identityKey));
    formerSpares.removeIf(former -> former.identityKey().equals(identityKey));
  }

  static void appendFormerMember(
      List<FormerMember> list, Member member, long position, DepartureReason reason) {
    list.add(new FormerMember(member.name(), member.identityKey(), position, reason, false));
    if (list.size() > MAX_FORMER_MEMBER_COUNT) {
      list.removeFirst();
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeOptional(policy).writeBoolean(isPaused).writeLong(revision);
    OperatorState state = commands;
    writer.writeOptional(
        state == null ? null : target -> state.encode(target, LedgerSnapshot.VERSION));
    writer.writeList(spares);
    writer.writeList(List.copyOf(unreachableKeys)).writeList(List.copyOf(retirementKeys));
    writer.writeInt(startMillisByVoter.size());
    startMillisByVoter.forEach((key, startMillis) -> writer.write(key).writeLong(startMillis));
    writer.writeInt(changeTimesMillis.size());
    changeTimesMillis.forEach(writer::writeLong);
    writer.writeList(formerVoters).writeList(formerSpares);
  }
}
