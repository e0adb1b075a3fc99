package io.kestrel.ledger;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's rotation state calls for at one chain time. It changes nothing: {@link
 * RotationRules} takes the steps, voters ask whether one is due, and operators see what waits.
 *
 * <p>One replacement is pending at a time, and it begins only once its spare can vote. So a long
 * backfill binds no spare to a voter, and the most urgent voter gets it.
 */
public final class RotationPlan {
  static final long RATE_WINDOW_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** A voter that is to be replaced. */
  public record Replacement(MemberState voter, DepartureReason reason) {}

  private final ClusterState cluster;
  private final RotationState state;
  private final long timeMillis;

  public RotationPlan(ClusterState cluster, long timeMillis) {
    this.cluster = cluster;
    this.state = cluster.rotation;
    this.timeMillis = timeMillis;
  }

  /** Returns the pending change that makes a spare a voter, or null. */
  public static @Nullable PendingChange findPendingChange(ClusterState cluster) {
    return cluster.pendingChanges.stream()
        .filter(
            change ->
                change.addedName() != null
                    && cluster.rotation.findSpareByName(change.addedName()) != null)
        .findFirst()
        .orElse(null);
  }

  /** Returns the reason of a voter that is the subject of a {@link Replacement}. */
  static DepartureReason getReason(RotationState state, PublicKey identityKey) {
    if (state.isRetirementRequested(identityKey)) {
      return DepartureReason.RETIREMENT;
    }
    return state.isUnreachable(identityKey) ? DepartureReason.UNREACHABLE : DepartureReason.MAX_AGE;
  }

  /**
   * Returns the pending replacement, and then the unreachable, the retiring and the oldest voters.
   * It omits a voter in one of the operators' own changes.
   */
  public List<Replacement> listReplacements() {
    Set<PublicKey> keys = new LinkedHashSet<>();
    PendingChange pending = findPendingChange(cluster);
    if (pending != null) {
      keys.add(cluster.requireMember(requireNonNull(pending.removedName())).getIdentityKey());
    }
    keys.addAll(state.unreachableKeys);
    keys.addAll(state.retirementKeys);
    long maxAgeMillis =
        state.policy == null ? RotationPolicy.NO_MAX_AGE : state.policy.maxAgeMillis();
    state.startMillisByVoter.forEach(
        (key, startMillis) -> {
          if (maxAgeMillis != RotationPolicy.NO_MAX_AGE
              && timeMillis - startMillis >= maxAgeMillis) {
            keys.add(key);
          }
        });
    List<Replacement> replacements = new ArrayList<>();
    for (PublicKey key : keys) {
      MemberState voter = requireNonNull(cluster.findMember(key));
      PendingChange change = cluster.findPendingChange(voter.getName());
      if (change == null || change.equals(pending)) {
        replacements.add(new Replacement(voter, getReason(state, key)));
      }
    }
    return replacements;
  }

  /** Returns the spares that are neither expired nor revoked, in the order of approval. */
  public List<Spare> listUsableSpares() {
    return state.spares.stream().filter(spare -> spare.isUsableAt(timeMillis)).toList();
  }

  /** Omits a spare whose name a former voter holds until its release. */
  private List<Spare> listQueuedSpares() {
    return listUsableSpares().stream()
        .filter(
            spare -> {
              MemberState holder = cluster.findMemberByName(spare.getName());
              return holder == null || holder.getIdentityKey().equals(spare.getIdentityKey());
            })
        .toList();
  }

  /** Returns the spares to admit as learners now. */
  List<Spare> listAdmissions() {
    if (state.policy == null || state.isPaused) {
      return List.of();
    }
    return listQueuedSpares().stream()
        .limit(state.policy.warmSpareCount())
        .filter(spare -> cluster.findMember(spare.getIdentityKey()) == null)
        .limit(countFreeSlots())
        .toList();
  }

  /** Returns the change to request now, with the entry at {@code position}, or null. */
  @Nullable PendingChange findNextChange(long position) {
    List<Replacement> replacements = listReplacements();
    return replacements.isEmpty()
            || findPendingChange(cluster) != null
            || findObstacle(replacements.getFirst()) != null
        ? null
        : createChange(replacements.getFirst(), position);
  }

  private PendingChange createChange(Replacement replacement, long position) {
    return new PendingChange(
        position, listQueuedSpares().getFirst().getName(), replacement.voter().getName(), false);
  }

  /** Returns whether an {@link RotationOperation.AdvanceRotation} would change anything. */
  public boolean isStepDue() {
    return listUsableSpares().size() < state.spares.size()
        || (state.policy != null && state.startMillisByVoter.isEmpty())
        || !listAdmissions().isEmpty()
        || findNextChange(0) != null;
  }

  /** Returns why one of {@link #listReplacements} is not pending yet, in words for an operator. */
  public String explainWait(Replacement replacement) {
    String obstacle = findObstacle(replacement);
    if (obstacle != null) {
      return obstacle;
    }
    MemberState first = listReplacements().getFirst().voter();
    return first.equals(replacement.voter())
        ? "the replacement is being ordered"
        : "the replacement of " + first.getName() + " comes first";
  }

  private @Nullable String findObstacle(Replacement replacement) {
    if (state.isPaused) {
      return "rotation is paused; see 'kestrel rotation resume'";
    }
    List<Spare> spares = listQueuedSpares();
    if (spares.isEmpty()) {
      return listUsableSpares().isEmpty()
          ? "no spare is left; see 'kestrel spare approve'"
          : "each spare has the name of a former voter whose disk is not released yet";
    }
    long allowedMillis = computeAllowedMillis(replacement.reason());
    if (timeMillis < allowedMillis) {
      return "max_changes_per_hour allows the next replacement at "
          + Instant.ofEpochMilli(allowedMillis);
    }
    MemberState learner = cluster.findMember(spares.getFirst().getIdentityKey());
    if (learner == null) {
      return "spare " + spares.getFirst().getName() + " has yet to be admitted";
    }
    // Age is not urgent, so it never uses up the allowance for incomplete voters.
    if (replacement.reason() == DepartureReason.MAX_AGE && learner.ready && !learner.complete) {
      return "spare " + learner.getName() + " has yet to complete its backfill";
    }
    return cluster.pendingChanges.size() >= ClusterState.MAX_PENDING_CHANGE_COUNT
        ? "the queue of requested changes is full"
        : ConfigurationRules.findUnmetCondition(cluster, createChange(replacement, 0));
  }

  /**
   * Returns the first chain time at which the rate allows a replacement to begin. Those for age are
   * evenly spaced, so they delay an urgent one by one interval at most.
   */
  private long computeAllowedMillis(DepartureReason reason) {
    RotationPolicy policy = requireNonNull(state.policy);
    List<Long> times = state.changeTimesMillis;
    int limitIndex = times.size() - policy.maxChangesPerHour();
    long allowedMillis = limitIndex < 0 ? 0 : times.get(limitIndex) + RATE_WINDOW_MILLIS;
    return reason == DepartureReason.MAX_AGE && !times.isEmpty()
        ? Math.max(allowedMillis, times.getLast() + policy.computeChangeIntervalMillis())
        : allowedMillis;
  }

  /** Returns whether the ledger would act on a quorum's observation of {@code subject}. */
  public boolean acceptsObservation(Observation.Kind kind, PublicKey subject) {
    MemberState member = cluster.findMember(subject);
    if (state.policy == null || state.isPaused || member == null) {
      return false;
    }
    return switch (kind) {
      case VOTER_UNREACHABLE ->
          member.role == MemberRole.VOTER
              && !state.isUnreachable(subject)
              && cluster.findPendingChange(member.getName()) == null;
      case SPARE_STALLED -> wouldDropHelp(subject);
      case FURTHER_SPARE_NEEDED -> needsFurtherSpare(subject) && hasRoomForSpare();
      case DISK_RELEASED -> member.role == MemberRole.RETIRING;
    };
  }

  /**
   * A stalled spare is dropped only for a later one that has shown that it works, or to make room
   * for one. So a pool whose machines start late is not used up.
   */
  private boolean wouldDropHelp(PublicKey subject) {
    List<MemberState> learners = listAdmittedSpares();
    int index = learners.stream().map(MemberState::getIdentityKey).toList().indexOf(subject);
    if (index < 0) {
      return false;
    }
    boolean isAwaited =
        cluster.findPendingChange(learners.get(index).getName()) != null
            || (index == 0 && isSpareAwaited());
    return learners.stream()
            .skip(index + 1L)
            .anyMatch(later -> later.ready && (later.complete || isAwaited))
        || (needsFurtherSpare(subject) && !hasRoomForSpare());
  }

  /**
   * Returns whether a replacement waits, and no spare after the stalled {@code subject} is tried.
   */
  private boolean needsFurtherSpare(PublicKey subject) {
    List<MemberState> learners = listAdmittedSpares();
    return isSpareAwaited()
        && findUnadmittedSpare() != null
        && !learners.isEmpty()
        && learners.getLast().getIdentityKey().equals(subject);
  }

  private boolean hasRoomForSpare() {
    return listAdmittedSpares().size() < RotationPolicy.MAX_WARM_SPARE_COUNT
        && countFreeSlots() > 0;
  }

  private long countFreeSlots() {
    return Configuration.MAX_VOTER_COUNT
        - cluster.members.stream().filter(member -> member.role != MemberRole.RETIRING).count();
  }

  private boolean isSpareAwaited() {
    List<Replacement> replacements = listReplacements();
    return !replacements.isEmpty()
        && timeMillis >= computeAllowedMillis(replacements.getFirst().reason());
  }

  private List<MemberState> listAdmittedSpares() {
    return listQueuedSpares().stream()
        .flatMap(spare -> Stream.ofNullable(cluster.findMember(spare.getIdentityKey())))
        .toList();
  }

  @Nullable Spare findUnadmittedSpare() {
    return listQueuedSpares().stream()
        .filter(spare -> cluster.findMember(spare.getIdentityKey()) == null)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the spare with {@code identityKey} has reported that it is ready and complete.
   */
  public boolean isWarm(PublicKey identityKey) {
    MemberState learner = cluster.findMember(identityKey);
    return learner != null && learner.ready && learner.complete;
  }
}
