package io.kestrel.ledger;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.List;

/**
 * Applies the {@link RotationOperation}s. A replacement is an ordinary {@link PendingChange}, so
 * {@link ConfigurationRules} decides it, and the rules for activation and handover hold unchanged.
 *
 * <p>Only a member's command takes the steps of the {@link RotationPlan}. It counts in the
 * cluster's own chain alone, whose time never falls, and which orders it against the end of the
 * epoch. Each such command that succeeds changes the state in a way that its signer cannot repeat
 * at will.
 */
final class RotationRules {
  /** Signatures that a liar has collected at different times do not add up to a quorum. */
  static final long MAX_OBSERVATION_AGE_MILLIS = 6_000;

  private final SigningContext signing;
  private final Governance draft;
  private final Scope scope;
  private final ClusterState cluster;
  private final RotationState state;
  private final RotationPlan plan;
  private final long position;
  private final long timeMillis;

  RotationRules(
      SigningContext signing, Governance draft, Scope scope, long position, long timeMillis) {
    this.signing = signing;
    this.draft = draft;
    this.scope = scope;
    this.cluster =
        draft.editCluster(
            switch (scope) {
              case Scope.RegionScope region -> region.clusterId();
              case Scope.AnyOperatorScope operator -> operator.clusterId();
              case Scope.ReplicaScope replica -> replica.clusterId();
              case Scope.NetworkScope _ ->
                  throw new InvariantViolation("scope=" + scope + ", expected a region's");
            });
    this.state = cluster.rotation;
    this.plan = new RotationPlan(cluster, timeMillis);
    this.position = position;
    this.timeMillis = timeMillis;
  }

  void applyOperation(RotationOperation operation) {
    cluster.requireStatus(ClusterStatus.ACTIVE);
    int memberCount = cluster.members.size();
    switch (operation) {
      case RotationOperation.ApproveSpares approval ->
          SpareRules.approveSpares(signing.scheme(), draft, cluster, approval, timeMillis);
      case RotationOperation.SetRotationPolicy(RotationPolicy policy) -> setPolicy(policy);
      case RotationOperation.ResumeRotation _ -> {
        requireState(state.isPaused, "is not paused");
        state.isPaused = false;
      }
      case RotationOperation.PauseRotation _ -> pauseRotation();
      case RotationOperation.RevokeSpare(PublicKey key) -> revokeSpare(key);
      case RotationOperation.RequestRetirement _ -> requestRetirement(requireSigningVoter());
      case RotationOperation.ReportReachable _ -> reportReachable(requireSigningVoter());
      case RotationOperation.AdvanceRotation _ -> requireState(plan.isStepDue(), "has no due step");
      case RotationOperation.CertifyObservation certified -> applyObservation(certified);
    }
    state.revision++;
    if (scope instanceof Scope.ReplicaScope) {
      takeDueSteps(memberCount);
    }
  }

  private void takeDueSteps(int previousMemberCount) {
    for (Spare spare : List.copyOf(state.spares)) {
      if (!spare.isUsableAt(timeMillis)) {
        DepartureReason reason =
            spare.isRevoked() ? DepartureReason.OPERATORS_CHANGED : DepartureReason.EXPIRED;
        SpareRules.removeSpare(cluster, spare, reason, position);
      }
    }
    recordVoterStarts(cluster, cluster.getConfiguration(), timeMillis);
    // Replicas take a joiner's snapshot when the count of members rises, so a removal comes alone.
    if (cluster.members.size() == previousMemberCount) {
      plan.listAdmissions().forEach(this::admitSpare);
    }
    PendingChange change = plan.findNextChange(position);
    if (change != null) {
      cluster.pendingChanges.add(change);
    }
  }

  private void admitSpare(Spare spare) {
    cluster.members.add(MemberState.createLearner(spare.member(), position));
  }

  private void setPolicy(RotationPolicy policy) {
    int voterCount = cluster.getConfiguration().voters().size();
    long minAgeMillis = voterCount * policy.computeChangeIntervalMillis();
    if (policy.maxAgeMillis() != RotationPolicy.NO_MAX_AGE
        && policy.maxAgeMillis() < minAgeMillis) {
      throw new CommandRejection(
          ResultCode.INVALID_ROTATION_POLICY,
          "maxAgeMillis=%d, expected at least %d, in which maxChangesPerHour=%d replaces"
              + " voterCount=%d",
          policy.maxAgeMillis(),
          minAgeMillis,
          policy.maxChangesPerHour(),
          voterCount);
    }
    state.policy = policy;
  }

  private void pauseRotation() {
    requireState(!state.isPaused, "is paused already");
    state.isPaused = true;
    PendingChange change = RotationPlan.findPendingChange(cluster);
    if (change != null) {
      cluster.withdrawChange(change);
    }
  }

  private void revokeSpare(PublicKey key) {
    Spare spare = state.findSpare(key);
    if (spare == null) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_SPARE,
          "identityKey=%s %s, expected an unused spare of region %s",
          key,
          cluster.findMember(key) == null ? "is not in the pool" : "is a member",
          cluster.getName());
    }
    SpareRules.removeSpare(cluster, spare, DepartureReason.REVOKED, position);
  }

  private void requestRetirement(MemberState voter) {
    if (state.policy == null) {
      throw new CommandRejection(
          ResultCode.NO_ROTATION_POLICY,
          "region %s has no rotation policy; see 'kestrel rotation set'",
          cluster.getName());
    }
    requireState(!state.isPaused, "is paused; see 'kestrel rotation resume'");
    PublicKey key = voter.getIdentityKey();
    requireState(!state.isRetirementRequested(key), "lists this retirement already");
    long earlierCount =
        plan.listReplacements().stream()
            .filter(
                other -> other.reason() != DepartureReason.MAX_AGE && !other.voter().equals(voter))
            .count();
    int spareCount = plan.listUsableSpares().size();
    if (spareCount <= earlierCount) {
      throw new CommandRejection(
          ResultCode.NO_SPARE_LEFT,
          "region %s has no spare left for %s: spareCount=%d, expected at least %d; see 'kestrel"
              + " spare approve'",
          cluster.getName(),
          voter.getName(),
          spareCount,
          earlierCount + 1);
    }
    state.retirementKeys.add(key);
  }

  private void reportReachable(MemberState voter) {
    requireState(cluster.findPendingChange(voter.getName()) == null, "is replacing this voter");
    requireState(
        state.unreachableKeys.remove(voter.getIdentityKey()),
        "does not list this voter as unreachable");
  }

  private void applyObservation(RotationOperation.CertifyObservation certified) {
    Observation observation = certified.observation();
    PublicKey subject = observation.subject();
    requireState(
        observation.revision() == state.revision
            && timeMillis - observation.timestampMillis() <= MAX_OBSERVATION_AGE_MILLIS,
        "has changed since the observation, or the observation has expired");
    requireState(
        plan.acceptsObservation(observation.kind(), subject), "has no use for the observation");
    CommandRejection.requireSigners(
        signing, cluster, observation, certified.signatures(), Configuration::getQuorumSize);
    switch (observation.kind()) {
      case VOTER_UNREACHABLE -> state.unreachableKeys.add(subject);
      case SPARE_STALLED ->
          SpareRules.removeSpare(
              cluster, requireNonNull(state.findSpare(subject)), DepartureReason.STALLED, position);
      case FURTHER_SPARE_NEEDED -> admitSpare(requireNonNull(plan.findUnadmittedSpare()));
      case DISK_RELEASED -> releaseMember(cluster, requireNonNull(cluster.findMember(subject)));
    }
  }

  private MemberState requireSigningVoter() {
    MemberState member = draft.requireMember((Scope.ReplicaScope) scope);
    if (member.role != MemberRole.VOTER) {
      throw new CommandRejection(
          ResultCode.WRONG_MEMBER_STATE,
          "member %s has role=%s, expected a voter",
          member.getName(),
          member.role);
    }
    return member;
  }

  private void requireState(boolean condition, String actualState) {
    if (!condition) {
      throw new CommandRejection(
          ResultCode.WRONG_ROTATION_STATE,
          "the rotation of region %s %s",
          cluster.getName(),
          actualState);
    }
  }

  /** Stops serving a retiring member whose handover has ended, and frees its name. */
  static void releaseMember(ClusterState cluster, MemberState member) {
    cluster.members.remove(member);
    cluster.rotation.formerVoters.replaceAll(
        former ->
            former.identityKey().equals(member.getIdentityKey())
                ? former.withReleasedDisk()
                : former);
  }

  /**
   * Applies the operators' {@code cancel_change} if {@code name} is in a replacement by a spare, or
   * waits for one, and returns whether it is.
   */
  static boolean cancelReplacement(ClusterState cluster, String name, long position) {
    PendingChange change = cluster.findPendingChange(name);
    if (change == null) {
      MemberState voter = cluster.findMemberByName(name);
      return voter != null && cluster.rotation.removeRequests(voter.getIdentityKey());
    }
    if (!change.equals(RotationPlan.findPendingChange(cluster))) {
      return false;
    }
    MemberState voter = cluster.requireMember(requireNonNull(change.removedName()));
    cluster.rotation.removeRequests(voter.getIdentityKey());
    Spare spare = cluster.rotation.findSpareByName(requireNonNull(change.addedName()));
    SpareRules.removeSpare(
        cluster, requireNonNull(spare), DepartureReason.OPERATOR_COMMAND, position);
    return true;
  }

  /** Records who enters and leaves with {@code next}, before that epoch begins. */
  static void recordEpochEnd(
      ClusterState cluster, Configuration next, long position, long timeMillis) {
    RotationState state = cluster.rotation;
    if (state.policy == null) {
      return;
    }
    boolean usesSpare =
        state.spares.removeIf(spare -> next.findVoter(spare.getIdentityKey()) != null);
    if (usesSpare) {
      state.changeTimesMillis.removeIf(
          time -> time <= timeMillis - RotationPlan.RATE_WINDOW_MILLIS);
      state.changeTimesMillis.add(timeMillis);
    }
    for (Voter voter : cluster.getConfiguration().voters()) {
      PublicKey key = voter.getIdentityKey();
      if (next.findVoter(key) == null) {
        DepartureReason reason =
            usesSpare ? RotationPlan.getReason(state, key) : DepartureReason.OPERATOR_COMMAND;
        RotationState.appendFormerMember(state.formerVoters, voter.member(), position, reason);
        state.removeRequests(key);
        state.startMillisByVoter.remove(key);
      }
    }
    recordVoterStarts(cluster, next, timeMillis);
  }

  /** The age of a voter that precedes the first policy counts from that policy's first step. */
  private static void recordVoterStarts(
      ClusterState cluster, Configuration configuration, long timeMillis) {
    if (cluster.rotation.policy != null) {
      for (Voter voter : configuration.voters()) {
        cluster.rotation.startMillisByVoter.putIfAbsent(voter.getIdentityKey(), timeMillis);
      }
    }
  }
}
