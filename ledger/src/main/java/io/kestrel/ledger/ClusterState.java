package io.kestrel.ledger;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger knows of one cluster. Only this package changes an instance, and only before it
 * publishes it, so callers may keep one and read it on any thread.
 */
public final class ClusterState {
  public static final int NO_SUCCESSOR = -1;

  static final int MAX_PENDING_CHANGE_COUNT = 64;

  /** The change that rules version 1 decided last can return to a full queue. */
  private static final int MAX_STORED_CHANGE_COUNT = MAX_PENDING_CHANGE_COUNT + 1;

  /** Voters, learners and retiring members together. */
  static final int MAX_MEMBER_COUNT =
      Configuration.MAX_VOTER_COUNT + Configuration.MAX_RETIRING_COUNT + 1;

  private final int clusterId;
  private final String name;
  private final String engineName;
  ClusterStatus status = ClusterStatus.PENDING;
  OperatorState operatorState;
  @Nullable Configuration firstConfiguration;
  @Nullable Configuration configuration;

  /** The one decision of {@link Version1ConfigurationRules}; null under later rules. */
  @Nullable Configuration finalConfiguration;

  long epochStartPosition = Entry.NO_POSITION;
  int successorId = NO_SUCCESSOR;
  long retirementPosition = Entry.NO_POSITION;

  /** {@link Governance} encodes it, since only some rules have it. */
  RegionHistory history = RegionHistory.INITIAL;

  /** {@link Governance} encodes it too. */
  RotationState rotation = new RotationState();

  /**
   * The role in the next topology. It differs from that in the current one only inside the cut that
   * changes it. {@link Governance} encodes it too.
   */
  boolean isAcceptor = true;

  final List<MemberState> members = new ArrayList<>();
  final List<PendingChange> pendingChanges = new ArrayList<>();
  final List<Decision> decisions = new ArrayList<>();

  ClusterState(int clusterId, String name, String engineName, OperatorState operatorState) {
    this.clusterId = clusterId;
    this.name = name;
    this.engineName = engineName;
    this.operatorState = operatorState;
  }

  static ClusterState createFromGenesis(GenesisCluster cluster, Configuration configuration) {
    ClusterState state =
        new ClusterState(
            configuration.clusterId(),
            cluster.name(),
            cluster.engineName(),
            OperatorState.createInitial(cluster.operators()));
    cluster.voters().forEach(voter -> state.members.add(MemberState.createGenesisVoter(voter)));
    state.status = ClusterStatus.ACTIVE;
    state.firstConfiguration = configuration;
    state.configuration = configuration;
    return state;
  }

  static ClusterState decode(ByteReader reader, int formatVersion) {
    ClusterState state =
        new ClusterState(
            reader.readShort(),
            reader.readString(Names.MAX_NAME_BYTES),
            reader.readString(Names.MAX_NAME_BYTES),
            OperatorState.decode(reader, formatVersion));
    state.status = reader.readEnum(ClusterStatus.values());
    state.firstConfiguration = reader.readOptional(Configuration::decode);
    state.configuration = reader.readOptional(Configuration::decode);
    state.finalConfiguration = reader.readOptional(Configuration::decode);
    state.epochStartPosition = reader.readLong();
    state.successorId = reader.readInt();
    state.retirementPosition = reader.readLong();
    state.members.addAll(
        reader.readList(MAX_MEMBER_COUNT, source -> MemberState.decode(source, formatVersion)));
    state.pendingChanges.addAll(
        reader.readList(
            MAX_STORED_CHANGE_COUNT, source -> PendingChange.decode(source, formatVersion)));
    if (formatVersion >= 2) {
      state.decisions.addAll(
          reader.readList(
              MAX_STORED_CHANGE_COUNT + Configuration.MAX_VOTER_COUNT, Decision::decode));
    }
    return state;
  }

  ClusterState copy() {
    ClusterState copy = new ClusterState(clusterId, name, engineName, operatorState);
    copy.status = status;
    copy.firstConfiguration = firstConfiguration;
    copy.configuration = configuration;
    copy.finalConfiguration = finalConfiguration;
    copy.epochStartPosition = epochStartPosition;
    copy.successorId = successorId;
    copy.retirementPosition = retirementPosition;
    copy.history = history;
    copy.rotation = rotation.copy();
    copy.isAcceptor = isAcceptor;
    members.forEach(member -> copy.members.add(member.copy()));
    copy.pendingChanges.addAll(pendingChanges);
    copy.decisions.addAll(decisions);
    return copy;
  }

  public int getClusterId() {
    return clusterId;
  }

  public String getName() {
    return name;
  }

  public String getEngineName() {
    return engineName;
  }

  public RegionHistory getHistory() {
    return history;
  }

  public RotationState getRotation() {
    return rotation;
  }

  /** Returns the role of an active cluster, or the one that a pending cluster will have. */
  public boolean isAcceptor() {
    return isAcceptor;
  }

  public ClusterStatus getStatus() {
    return status;
  }

  /** Returns whether its members belong to the network: it is neither retired nor cancelled. */
  public boolean isListed() {
    return status != ClusterStatus.RETIRED && status != ClusterStatus.CANCELLED;
  }

  public OperatorState getOperatorState() {
    return operatorState;
  }

  /** Returns the configuration of epoch 0, or null if the cluster has never been active. */
  public @Nullable Configuration findFirstConfiguration() {
    return firstConfiguration;
  }

  /** Returns the executed configuration, or null if the cluster has never been active. */
  public @Nullable Configuration findConfiguration() {
    return configuration;
  }

  /** Returns the executed configuration of a cluster that is or was active. */
  public Configuration getConfiguration() {
    if (configuration == null) {
      throw new InvariantViolation("clusterId=" + clusterId + " has no configuration");
    }
    return configuration;
  }

  /** Returns the configurations with which the executed epoch may end, the preferred one first. */
  public List<Decision> getDecisions() {
    return finalConfiguration == null
        ? Collections.unmodifiableList(decisions)
        : List.of(new Decision(finalConfiguration, null));
  }

  /** Returns the configuration of the first decision, or null. */
  public @Nullable Configuration findDecidedConfiguration() {
    return decisions.isEmpty() ? finalConfiguration : decisions.getFirst().configuration();
  }

  /** Returns the decision that makes one of the pending changes, or null. */
  public @Nullable Decision findDecision(PendingChange change) {
    return decisions.stream()
        .filter(decision -> change.isMadeBetween(getConfiguration(), decision.configuration()))
        .findFirst()
        .orElse(null);
  }

  /** Returns the member's epoch keys for which the executed or a later epoch may have a use. */
  public List<PublicKey> listKeys(MemberState member) {
    return Stream.concat(
            Stream.concat(
                    Stream.ofNullable(configuration),
                    getDecisions().stream().map(Decision::configuration))
                .flatMap(
                    listing -> Stream.ofNullable(listing.findSigningKey(member.getIdentityKey()))),
            member.epochKeys.stream())
        .distinct()
        .toList();
  }

  /** Returns the epoch keys that the member should hold, as it has reported the loss of none. */
  public List<PublicKey> listRequiredKeys(MemberState member) {
    Voter voter = member.signingKeyLost ? null : findLatestVoter(member);
    return Stream.concat(
            Stream.ofNullable(voter == null ? null : voter.signingKey()), member.epochKeys.stream())
        .toList();
  }

  /** Returns the entry that began the executed epoch; {@link Entry#NO_POSITION} for the genesis. */
  public long getEpochStartPosition() {
    return epochStartPosition;
  }

  /** Returns the cluster that took its banks at its retirement, or {@link #NO_SUCCESSOR}. */
  public int getSuccessorId() {
    return successorId;
  }

  /** Returns the topology entry that retired it, or {@link Entry#NO_POSITION}. */
  public long getRetirementPosition() {
    return retirementPosition;
  }

  /** Returns the voters, learners and retiring members. */
  public List<MemberState> getMembers() {
    return Collections.unmodifiableList(members);
  }

  public @Nullable MemberState findMember(PublicKey identityKey) {
    return findMemberWhere(member -> member.getIdentityKey().equals(identityKey));
  }

  public @Nullable MemberState findMemberByName(String memberName) {
    return findMemberWhere(member -> member.getName().equals(memberName));
  }

  /** Returns the changes that have not taken effect, oldest first. */
  public List<PendingChange> getPendingChanges() {
    return Collections.unmodifiableList(pendingChanges);
  }

  @Nullable PendingChange findPendingChange(String memberName) {
    return pendingChanges.stream()
        .filter(change -> change.involvesMember(memberName))
        .findFirst()
        .orElse(null);
  }

  /** Removes a pending change with its decision. Only one of the {@link Withdrawals} may do so. */
  void withdrawChange(PendingChange change) {
    decisions.remove(findDecision(change));
    pendingChanges.remove(change);
  }

  /** Returns what one of the pending changes waits for, in words for an operator. */
  public String explainWait(PendingChange change) {
    String unmetCondition = ConfigurationRules.findUnmetCondition(this, change);
    if (unmetCondition != null) {
      return unmetCondition;
    }
    return findDecision(change) != null
        ? "its voters have yet to prove their keys and addresses"
        : Version1ConfigurationRules.explainWait(this, change);
  }

  /**
   * Returns whether any command of this cluster or its members would add a decision. Only the
   * activation of rules leaves that state, because it makes decisions possible and adds none.
   */
  public boolean isDecisionDue(int rulesVersion) {
    ClusterState draft = copy();
    ConfigurationRules.decideNext(draft, rulesVersion);
    return draft.getDecisions().size() > getDecisions().size();
  }

  /**
   * Returns the member as a voter of the final configuration, or else of the executed one, or null.
   */
  @Nullable Voter findLatestVoter(MemberState member) {
    Configuration latest = finalConfiguration != null ? finalConfiguration : configuration;
    return latest == null ? null : latest.findVoter(member.getIdentityKey());
  }

  /** Returns the members of the final configuration, or else of the executed one. */
  List<MemberState> listLatestVoters() {
    return members.stream().filter(member -> findLatestVoter(member) != null).toList();
  }

  MemberState requireMember(String memberName) {
    MemberState member = findMemberByName(memberName);
    if (member == null) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_MEMBER,
          "region %s has no member %s, expected one of %s",
          name,
          memberName,
          members.stream().map(MemberState::getName).toList());
    }
    return member;
  }

  void requireStatus(ClusterStatus expected) {
    if (status != expected) {
      throw new CommandRejection(
          ResultCode.WRONG_REGION_STATE,
          "region %s has status=%s, expected %s",
          name,
          status,
          expected);
    }
  }

  /** Ends the cluster's membership in the network. Its ID and configurations remain. */
  void removeFromNetwork(ClusterStatus finalStatus) {
    status = finalStatus;
    finalConfiguration = null;
    rotation = new RotationState();
    members.clear();
    pendingChanges.clear();
    decisions.clear();
  }

  private @Nullable MemberState findMemberWhere(Predicate<MemberState> condition) {
    for (MemberState member : members) {
      if (condition.test(member)) {
        return member;
      }
    }
    return null;
  }

  void encode(ByteWriter writer, int formatVersion) {
    writer.writeShort(clusterId).writeString(name).writeString(engineName);
    operatorState.encode(writer, formatVersion);
    writer.writeEnum(status).writeOptional(firstConfiguration).writeOptional(configuration);
    writer.writeOptional(finalConfiguration).writeLong(epochStartPosition);
    writer.writeInt(successorId).writeLong(retirementPosition);
    writer.writeInt(members.size());
    members.forEach(member -> member.encode(writer, formatVersion));
    writer.writeInt(pendingChanges.size());
    pendingChanges.forEach(change -> change.encode(writer, formatVersion));
    if (formatVersion >= 2) {
      writer.writeList(decisions);
    }
  }
}
