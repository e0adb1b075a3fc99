package io.kestrel.ledger;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rules version, operators, clusters and topologies. A published instance never changes: a
 * change edits a {@link #createDraft draft}, which then replaces it or is discarded. That makes
 * commands atomic and snapshots free.
 */
final class Governance {
  private static final int MAX_CLUSTER_COUNT = RegionOperation.MAX_CLUSTER_ID + 1;

  /** Additions and retirements can still follow this network epoch. */
  static final int MAX_ACCEPTOR_CHANGE_EPOCH = 1 << 16;

  private int rulesVersion;
  private OperatorState networkOperators;
  private CertifiedRuns certifiedRuns = CertifiedRuns.EMPTY;

  /** Indexed by cluster ID, so an ID is never reused. */
  private final List<ClusterState> clusters;

  private final List<NetworkEpoch> networkEpochs;

  /** The clusters that this draft has copied; it shares the others with its source. */
  private final BitSet editedClusterIds = new BitSet();

  private Governance(
      int rulesVersion,
      OperatorState networkOperators,
      List<ClusterState> clusters,
      List<NetworkEpoch> networkEpochs) {
    this.rulesVersion = rulesVersion;
    this.networkOperators = networkOperators;
    this.clusters = new ArrayList<>(clusters);
    this.networkEpochs = new ArrayList<>(networkEpochs);
  }

  static Governance createFromGenesis(Genesis genesis) {
    List<ClusterState> clusters = new ArrayList<>();
    for (Configuration configuration : genesis.getConfigurations()) {
      GenesisCluster cluster = genesis.getClusters().get(configuration.clusterId());
      clusters.add(ClusterState.createFromGenesis(cluster, configuration));
      clusters.getLast().isAcceptor = genesis.getTopology().isAcceptor(configuration.clusterId());
    }
    return new Governance(
        genesis.getRulesVersion(),
        OperatorState.createInitial(genesis.getOperators()),
        clusters,
        List.of(new NetworkEpoch(genesis.getTopology(), Entry.NO_POSITION)));
  }

  static Governance decode(ByteReader reader, int formatVersion) {

    Governance governance =
        new Governance(
            formatVersion >= 2 ? reader.readShort() : Rules.V1,
            OperatorState.decode(reader, formatVersion),
            reader.readList(
                MAX_CLUSTER_COUNT, source -> ClusterState.decode(source, formatVersion)),
            reader.readList(
                MAX_ACCEPTOR_CHANGE_EPOCH + 2 * MAX_CLUSTER_COUNT, NetworkEpoch::decode));
    if (governance.certifiesRuns()) {
      governance.certifiedRuns = CertifiedRuns.decode(reader);
    }
    if (governance.getRules().hasArchives()) {
      governance.clusters.forEach(cluster -> cluster.history = RegionHistory.decode(reader));
    }
    if (governance.getRules().hasRotation()) {
      governance.clusters.forEach(cluster -> cluster.rotation = RotationState.decode(reader));
    }
    if (governance.getRules().hasAcceptors()) {
      governance.clusters.forEach(cluster -> cluster.isAcceptor = reader.readBoolean());
      governance.networkEpochs.replaceAll(
          epoch -> epoch.withAcceptors(Topology.readClusterIds(reader)));
    }
    return governance;
  }

  Governance createDraft() {
    Governance draft = new Governance(rulesVersion, networkOperators, clusters, networkEpochs);
    draft.certifiedRuns = certifiedRuns;
    return draft;
  }

  CertifiedRuns getCertifiedRuns() {
    return certifiedRuns;
  }

  void setCertifiedRuns(CertifiedRuns runs) {
    certifiedRuns = runs;
  }

  private boolean certifiesRuns() {
    return new Rules(rulesVersion).hasIdRuns();
  }

  int getRulesVersion() {
    return rulesVersion;
  }

  Rules getRules() {
    return new Rules(rulesVersion);
  }

  void setRulesVersion(int newVersion) {
    rulesVersion = newVersion;
    for (int clusterId = 0; clusterId < clusters.size(); clusterId++) {
      Version1ConfigurationRules.reopenDecision(editCluster(clusterId));
    }
  }

  List<ClusterState> getClusters() {
    return Collections.unmodifiableList(clusters);
  }

  List<NetworkEpoch> getNetworkEpochs() {
    return Collections.unmodifiableList(networkEpochs);
  }

  Topology getTopology() {
    return networkEpochs.getLast().topology();
  }

  @Nullable ClusterState findCluster(int clusterId) {
    return clusterId >= 0 && clusterId < clusters.size() ? clusters.get(clusterId) : null;
  }

  ClusterState requireCluster(int clusterId) {
    ClusterState cluster = findCluster(clusterId);
    if (cluster == null) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_REGION,
          "clusterId=%d, expected 0 to %d",
          clusterId,
          clusters.size() - 1);
    }
    return cluster;
  }

  /** Returns this draft's own copy of a cluster, which the caller may change. */
  ClusterState editCluster(int clusterId) {
    if (!editedClusterIds.get(clusterId)) {
      clusters.set(clusterId, requireCluster(clusterId).copy());
      editedClusterIds.set(clusterId);
    }
    return clusters.get(clusterId);
  }

  /** Adds a pending cluster under the next ID and returns it for editing. */
  ClusterState addCluster(String name, String engineName, OperatorSet operators) {
    int clusterId = clusters.size();
    CommandRejection.requireCapacity("clusterCount", clusterId + 1L, MAX_CLUSTER_COUNT);
    clusters.add(
        new ClusterState(clusterId, name, engineName, OperatorState.createInitial(operators)));
    return editCluster(clusterId);
  }

  void addNetworkEpoch(NetworkEpoch networkEpoch) {
    networkEpochs.add(networkEpoch);
  }

  /** Returns the operators of the network or of a listed region, otherwise null. */
  @Nullable OperatorState findOperatorState(Scope scope) {
    if (scope instanceof Scope.RegionScope(int clusterId)) {
      ClusterState cluster = findCluster(clusterId);
      return cluster != null && cluster.isListed() ? cluster.operatorState : null;
    }
    if (scope instanceof Scope.AnyOperatorScope(int clusterId)) {
      OperatorState region = findOperatorState(new Scope.RegionScope(clusterId));
      return region == null
          ? null
          : clusters.get(clusterId).rotation.getCommands(region.operators());
    }
    return scope.equals(Scope.NETWORK) ? networkOperators : null;
  }

  OperatorState requireOperatorState(Scope scope) {
    OperatorState state = findOperatorState(scope);
    if (state == null) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_SCOPE, "scope=%s, expected the network or a listed region", scope);
    }
    return state;
  }

  void updateOperatorState(Scope scope, UnaryOperator<OperatorState> update) {
    OperatorState state = update.apply(requireOperatorState(scope));
    if (scope instanceof Scope.RegionScope(int clusterId)) {
      editCluster(clusterId).operatorState = state;
    } else if (scope instanceof Scope.AnyOperatorScope(int clusterId)) {
      editCluster(clusterId).rotation.commands = state;
    } else {
      networkOperators = state;
    }
  }

  MemberState requireMember(Scope.ReplicaScope scope) {
    ClusterState cluster = findCluster(scope.clusterId());
    MemberState member = cluster == null ? null : cluster.findMember(scope.identityKey());
    if (member == null) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_SCOPE,
          "identityKey=%s is not a member of clusterId=%d",
          scope.identityKey(),
          scope.clusterId());
    }
    return member;
  }

  /**
   * Adds a learner to an edited {@code cluster}. Peers know a replica by its identity key alone.
   */
  void admitLearner(SignatureScheme scheme, ClusterState cluster, Member member, long position) {
    requireNewMember(scheme, cluster, member, cluster.findMemberByName(member.name()) != null);
    cluster.rotation.removeFormerMember(member.identityKey());
    cluster.members.add(MemberState.createLearner(member, position));
    CommandRejection.requireCapacity(
        "the count of voters and learners",
        cluster.members.stream().filter(state -> state.role != MemberRole.RETIRING).count(),
        Configuration.MAX_VOTER_COUNT);
  }

  /** Rejects a learner or a spare that is malformed, or has the name or the key of another. */
  void requireNewMember(
      SignatureScheme scheme, ClusterState cluster, Member member, boolean hasMemberName) {
    CommandRejection.requireValidKey(scheme, member.identityKey());
    if (getRules().validatesAddresses()) {
      CommandRejection.requireValidAddresses(member);
    }
    if (hasMemberName || cluster.rotation.findSpareByName(member.name()) != null) {
      throw new CommandRejection(
          ResultCode.NAME_IN_USE,
          "region %s has a %s %s; choose another name",
          cluster.getName(),
          hasMemberName ? "member" : "spare",
          member.name());
    }
    for (ClusterState other : clusters) {
      MemberState owner = other.findMember(member.identityKey());
      Spare spare = other.rotation.findSpare(member.identityKey());
      if (owner != null || spare != null) {
        throw new CommandRejection(
            ResultCode.KEY_IN_USE,
            "identityKey=%s belongs to %s of region %s; generate a new key",
            member.identityKey(),
            owner != null
                ? "member " + owner.getName()
                : "spare " + requireNonNull(spare).getName(),
            other.getName());
      }
    }
  }

  void encode(ByteWriter writer, int formatVersion) {
    if (formatVersion >= 2) {
      writer.writeShort(rulesVersion);
    }
    networkOperators.encode(writer, formatVersion);
    writer.writeInt(clusters.size());
    clusters.forEach(cluster -> cluster.encode(writer, formatVersion));
    writer.writeList(networkEpochs);
    if (certifiesRuns()) {
      writer.write(certifiedRuns);
    }
    if (getRules().hasArchives()) {
      clusters.forEach(cluster -> writer.write(cluster.history));
    }
    if (getRules().hasRotation()) {
      clusters.forEach(cluster -> writer.write(cluster.rotation));
    }
    if (getRules().hasAcceptors()) {
      clusters.forEach(cluster -> writer.writeBoolean(cluster.isAcceptor));
      networkEpochs.forEach(
          epoch -> Topology.writeClusterIds(writer, epoch.topology().acceptorIds()));
    }
  }
}
