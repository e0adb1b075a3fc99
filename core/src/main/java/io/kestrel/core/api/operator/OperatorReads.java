package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.proposal.EpochChangeRules;
import io.kestrel.core.proposal.EvidenceRecorder;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.OperatorState;
import io.kestrel.ledger.PendingChange;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.OperatorStatus;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.api.RequestedChange;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This replica's unsigned view of itself and of the membership state. */
public final class OperatorReads {
  private final ExecutedState state;
  private final Ledger ledger;
  private final PeerDirectory directory;
  private final EvidenceRecorder evidence;
  private final EpochChangeRules epochChanges;
  private final Supplier<@Nullable List<String>> awaitedMembers;
  private final Predicate<String> clusterStoresHistory;
  private final RulesReport rulesReport;
  private final ReadSteps steps;
  private Supplier<Supplier<String>> statusDetails = () -> () -> "{}";
  private List<ClusterMembership> clusterDescriptions = List.of();
  private long describedVersion;

  public OperatorReads(
      ExecutedState state,
      Ledger ledger,
      PeerDirectory directory,
      EvidenceRecorder evidence,
      EpochChangeRules epochChanges,
      Supplier<@Nullable List<String>> awaitedMembers,
      Predicate<String> clusterStoresHistory,
      RulesReport rulesReport,
      ReadSteps steps) {
    this.state = state;
    this.ledger = ledger;
    this.directory = directory;
    this.evidence = evidence;
    this.epochChanges = epochChanges;
    this.awaitedMembers = awaitedMembers;
    this.clusterStoresHistory = clusterStoresHistory;
    this.rulesReport = rulesReport;
    this.steps = steps;
  }

  public void setStatusDetails(Supplier<Supplier<String>> statusDetails) {
    this.statusDetails = statusDetails;
  }

  public void getOperatorStatus(Call call, Permissions permissions) {
    permissions.requireOperatorOrAuditor();
    ClusterState cluster = ledger.findCluster(state.getClusterId());
    MemberState self = cluster == null ? null : cluster.findMember(directory.getIdentityKey());
    OperatorStatus.Builder status =
        OperatorStatus.newBuilder()
            .setName(self == null ? "" : self.getName())
            .setClusterId(state.getClusterId())
            .setState(state.describeReplica())
            .setLedgerRoot(FrameBytes.encode(state.getTreeHead().root()))
            .addAllAccusations(evidence.listAccusations().stream().map(FrameBytes::encode).toList())
            .setRulesReport(FrameBytes.encode(rulesReport));
    steps.runOnWorker(
        call,
        statusDetails.get(),
        details ->
            call.reply(ServerFrame.newBuilder().setOperatorStatus(status.setDetailsJson(details))));
  }

  public void getMembership(Call call, Permissions permissions) {
    permissions.requireOperatorOrAuditor();
    OperatorState networkOperators =
        Objects.requireNonNull(ledger.findOperatorState(Scope.NETWORK));
    List<String> awaitedNames = awaitedMembers.get();
    Membership.Builder membership =
        Membership.newBuilder()
            .setLedgerSize(state.getSize())
            .setNetworkEpoch(ledger.getTopology().networkEpoch())
            .setRulesVersion(ledger.getRulesVersion())
            .setStoresHistory(awaitedNames != null && awaitedNames.isEmpty())
            .addAllAwaitedMembers(Objects.requireNonNullElse(awaitedNames, List.of()))
            .setNetworkOperators(describeOperators(networkOperators));
    boolean checksStoredHistory = call.getFrame().getGetMembership().getChecksStoredHistory();
    for (ClusterMembership cluster : describeClusters()) {
      membership.addClusters(checksStoredHistory ? cluster : withholdSilence(cluster));
    }
    call.reply(ServerFrame.newBuilder().setMembership(membership));
  }

  /** The replica thread describes all members once per tick, however many calls ask. */
  private List<ClusterMembership> describeClusters() {
    if (clusterDescriptions.isEmpty() || describedVersion != ledger.getMembershipVersion()) {
      clusterDescriptions = ledger.getClusters().stream().map(this::describeCluster).toList();
      describedVersion = ledger.getMembershipVersion();
      steps.runAfterTick(() -> clusterDescriptions = List.of());
    }
    return clusterDescriptions;
  }

  /**
   * A client that does not check the stored history releases the disk of any silent retiring
   * member.
   */
  private ClusterMembership withholdSilence(ClusterMembership cluster) {
    ClusterMembership.Builder edited = cluster.toBuilder();
    for (int index = 0; index < cluster.getMembersCount(); index++) {
      MemberStatus member = cluster.getMembers(index);
      if (member.getRole() == MemberStatus.MemberRole.MEMBER_ROLE_RETIRING
          && !member.getResponsive()) {
        edited
            .getMembersBuilder(index)
            .setResponsive(
                cluster.getClusterId() != state.getClusterId()
                    || !clusterStoresHistory.test(
                        ByteReader.decode(member.getMember().toByteArray(), Member::decode)
                            .name()));
      }
    }
    return edited.build();
  }

  private ClusterMembership describeCluster(ClusterState cluster) {
    Configuration configuration = cluster.findConfiguration();
    ClusterMembership.Builder description =
        ClusterMembership.newBuilder()
            .setClusterId(cluster.getClusterId())
            .setName(cluster.getName())
            .setState(
                switch (cluster.getStatus()) {
                  case PENDING -> ClusterMembership.State.STATE_PENDING;
                  case ACTIVE, RETIRING -> ClusterMembership.State.STATE_ACTIVE;
                  case RETIRED -> ClusterMembership.State.STATE_RETIRED;
                  case CANCELLED -> ClusterMembership.State.STATE_CANCELLED;
                })
            .setEpoch(configuration == null ? 0 : configuration.epoch())
            .setOperators(describeOperators(cluster.getOperatorState()))
            .setHasDecidedConfiguration(cluster.findDecidedConfiguration() != null);
    if (cluster.getSuccessorId() != ClusterState.NO_SUCCESSOR) {
      description.setSuccessorClusterId(cluster.getSuccessorId());
    }
    cluster.getMembers().forEach(member -> description.addMembers(describeMember(member)));
    for (PendingChange change : cluster.getPendingChanges()) {
      description.addRequestedChanges(
          RequestedChange.newBuilder()
              .setPosition(change.position())
              .setAddedName(Objects.requireNonNullElse(change.addedName(), ""))
              .setRemovedName(Objects.requireNonNullElse(change.removedName(), ""))
              .setMovedName(change.movedMember() == null ? "" : change.movedMember().name())
              .setWaitReason(epochChanges.explainWait(cluster, change)));
    }
    return description.build();
  }

  private MemberStatus describeMember(MemberState member) {
    return MemberStatus.newBuilder()
        .setMember(FrameBytes.encode(member.getMember()))
        .setRole(
            switch (member.getRole()) {
              case LEARNER -> MemberStatus.MemberRole.MEMBER_ROLE_LEARNER;
              case VOTER -> MemberStatus.MemberRole.MEMBER_ROLE_VOTER;
              case RETIRING -> MemberStatus.MemberRole.MEMBER_ROLE_RETIRING;
            })
        .setReady(member.isReady())
        .setComplete(member.isComplete())
        .setResponsive(directory.isResponsive(member.getIdentityKey()))
        .build();
  }

  private static Operators describeOperators(OperatorState operators) {
    return Operators.newBuilder()
        .setThreshold(operators.operators().threshold())
        .addAllPublicKeys(operators.operators().keys().stream().map(FrameBytes::encode).toList())
        .setNextSequence(operators.nextSequence())
        .build();
  }
}
