package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.LedgerView;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.OperatorState;
import io.kestrel.ledger.PendingChange;
import io.kestrel.ledger.RotationState;
import io.kestrel.ledger.Spare;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.OperatorStatus;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.api.RequestedChange;
import io.kestrel.protocol.api.RotationPool;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This replica's unsigned view of itself and of the membership state. */
public final class OperatorReads {
  private static final long HASHING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * What may release the disks of retiring members. It is valid only with the view of its state.
   */
  private record StoredHistory(
      @Nullable List<String> awaitedNames,
      List<String> unconfirmedNames,
      boolean isLossBoundRenewed) {}

  private final ExecutedState state;
  private final PublicKey identityKey;
  private final RulesReport rulesReport;
  private final ReadSteps steps;

  private List<ClusterMembership> clusterDescriptions = List.of();
  private ApiToOrdering.@Nullable MemberObservations describedObservations;
  private long describedVersion;

  public OperatorReads(
      ExecutedState state, PublicKey identityKey, RulesReport rulesReport, ReadSteps steps) {
    this.state = state;
    this.identityKey = identityKey;
    this.rulesReport = rulesReport;
    this.steps = steps;
  }

  public void getOperatorStatus(Call call, Permissions permissions) {
    permissions.requireOperatorOrAuditor();
    long size = state.getSize();
    steps.awaitCondition(
        call,
        () -> state.getTreeHead().size() >= size,
        HASHING_TIMEOUT_NANOS,
        () ->
            Failures.create(
                ErrorCode.BEHIND,
                "this replica has not hashed its ledger up to size=%d; ask again".formatted(size)),
        () ->
            steps.ordering.ask(
                call,
                StageQueries.MAX_COST / 4,
                ApiToOrdering::getStatusDetails,
                details -> replyWithStatus(call, details)));
  }

  private void replyWithStatus(Call call, ApiToOrdering.StatusDetails details) {
    TreeHead head = state.getTreeHead();
    ClusterState cluster = state.getLedger().findCluster(state.getClusterId());
    MemberState self = cluster == null ? null : cluster.findMember(identityKey);
    OperatorStatus.Builder status =
        OperatorStatus.newBuilder()
            .setName(self == null ? "" : self.getName())
            .setClusterId(state.getClusterId())
            .setState(state.describeReplica().toBuilder().setLedgerSize(head.size()))
            .setLedgerRoot(FrameBytes.encode(head.root()))
            .addAllAccusations(details.accusations().stream().map(FrameBytes::encode).toList())
            .setRulesReport(FrameBytes.encode(rulesReport));
    steps.runOnWorker(
        call,
        details.jsonTask(),
        json ->
            call.reply(ServerFrame.newBuilder().setOperatorStatus(status.setDetailsJson(json))));
  }

  public void getMembership(Call call, Permissions permissions) {
    permissions.requireOperatorOrAuditor();
    List<ClusterState> clusters = state.getLedger().getClusters();
    boolean checksStoredHistory = call.getFrame().getGetMembership().getChecksStoredHistory();
    boolean checksLossBound = call.getFrame().getGetMembership().getChecksLossBound();
    steps.ordering.ask(
        call,
        StageQueries.MAX_COST / 16,
        ordering -> ordering.observeMembers(clusters),
        observations ->
            steps.execution.ask(
                call,
                StageQueries.MAX_COST / 16,
                execution ->
                    new StoredHistory(
                        execution.confirmStoredHistory(),
                        execution.listUnconfirmedRetirees(
                            member ->
                                !checksStoredHistory
                                    && !observations
                                        .responsiveKeys()
                                        .contains(member.getIdentityKey())),
                        checksLossBound && execution.confirmLossBound()),
                history -> replyWithMembership(call, observations, history)));
  }

  private void replyWithMembership(
      Call call, ApiToOrdering.MemberObservations observations, StoredHistory history) {
    OperatorState networkOperators =
        Objects.requireNonNull(state.getLedger().findOperatorState(Scope.NETWORK));
    List<String> awaitedNames = history.awaitedNames();
    Membership.Builder membership =
        Membership.newBuilder()
            .setLedgerSize(state.getSize())
            .setNetworkEpoch(state.getLedger().getTopology().networkEpoch())
            .setRulesVersion(state.getLedger().getRulesVersion())
            .setLossBoundRenewed(history.isLossBoundRenewed())
            .setStoresHistory(awaitedNames != null && awaitedNames.isEmpty())
            .addAllAwaitedMembers(Objects.requireNonNullElse(awaitedNames, List.of()))
            .setNetworkOperators(describeOperators(networkOperators));
    boolean checksStoredHistory = call.getFrame().getGetMembership().getChecksStoredHistory();
    for (ClusterMembership cluster : describeClusters(observations)) {
      membership.addClusters(checksStoredHistory ? cluster : withholdSilence(cluster, history));
    }
    call.reply(ServerFrame.newBuilder().setMembership(membership));
  }

  /** Describes all members again only if the ledger or the observations have changed. */
  private List<ClusterMembership> describeClusters(ApiToOrdering.MemberObservations observations) {
    LedgerView ledger = state.getLedger();
    if (!observations.equals(describedObservations)
        || describedVersion != ledger.getMembershipVersion()) {
      clusterDescriptions =
          ledger.getClusters().stream()
              .map(cluster -> describeCluster(cluster, observations))
              .toList();
      describedObservations = observations;
      describedVersion = ledger.getMembershipVersion();
    }
    return clusterDescriptions;
  }

  /**
   * A client that does not check the stored history releases the disk of any silent retiring
   * member.
   */
  private ClusterMembership withholdSilence(ClusterMembership cluster, StoredHistory history) {
    ClusterMembership.Builder edited = cluster.toBuilder();
    for (int index = 0; index < cluster.getMembersCount(); index++) {
      MemberStatus member = cluster.getMembers(index);
      if (member.getRole() == MemberStatus.MemberRole.MEMBER_ROLE_RETIRING
          && !member.getResponsive()) {
        edited
            .getMembersBuilder(index)
            .setResponsive(
                cluster.getClusterId() != state.getClusterId()
                    || history
                        .unconfirmedNames()
                        .contains(
                            ByteReader.decode(member.getMember().toByteArray(), Member::decode)
                                .name()));
      }
    }
    return edited.build();
  }

  private ClusterMembership describeCluster(
      ClusterState cluster, ApiToOrdering.MemberObservations observations) {
    Configuration configuration = cluster.findConfiguration();
    ClusterMembership.Builder description =
        ClusterMembership.newBuilder()
            .setClusterId(cluster.getClusterId())
            .setName(cluster.getName())
            .setNonAcceptor(!cluster.isAcceptor())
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
    if (cluster.getClusterId() == state.getClusterId()
        && state.getLedger().getRules().hasRotation()) {
      description.setRotation(describePool(cluster.getRotation()));
    }
    cluster
        .getMembers()
        .forEach(member -> description.addMembers(describeMember(member, observations)));
    for (PendingChange change : cluster.getPendingChanges()) {
      String observedReason =
          cluster.getClusterId() == state.getClusterId()
              ? observations.waitReasons().get(change)
              : null;
      description.addRequestedChanges(
          RequestedChange.newBuilder()
              .setPosition(change.position())
              .setAddedName(Objects.requireNonNullElse(change.addedName(), ""))
              .setRemovedName(Objects.requireNonNullElse(change.removedName(), ""))
              .setMovedName(change.movedMember() == null ? "" : change.movedMember().name())
              .setWaitReason(
                  observedReason != null ? observedReason : cluster.explainWait(change)));
    }
    return description.build();
  }

  private static RotationPool describePool(RotationState rotation) {
    RotationPool.Builder pool =
        RotationPool.newBuilder().setNextSequence(rotation.getNextSequence());
    for (Spare spare : rotation.getSpares()) {
      pool.addSparesBuilder()
          .setMember(FrameBytes.encode(spare.member()))
          .setExpiryMillis(spare.expiryMillis());
    }
    return pool.build();
  }

  private static MemberStatus describeMember(
      MemberState member, ApiToOrdering.MemberObservations observations) {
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
        .setResponsive(observations.responsiveKeys().contains(member.getIdentityKey()))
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
