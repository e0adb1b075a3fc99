package io.kestrel.core.archive;

import io.kestrel.core.store.DepartureEvidence;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.NetworkEpoch;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the ledger the departures that may release a disk: the latest retirement or role
 * change of a region, and each removal of a member of this region that has not reported its own
 * handover. A departure is listed only after it has executed here, so whatever is read later is
 * evidence for it. Used on the execution stage.
 */
final class DepartureTracker {
  private final Ledger ledger;
  private final int clusterId;
  private final DurableFindings findings;
  private final List<Departure> departures = new ArrayList<>();

  /**
   * Stands for all former members without a departure of their own, such as cancelled learners.
   * Their keys cannot be told from a stranger's, so they share one read-back. Null until it is
   * needed, and again whenever a member may have left without a read-back. It is never stored.
   */
  private @Nullable Departure sharedDeparture;

  /** The members at the last update; null after a start or a snapshot, which hide changes. */
  private @Nullable List<MemberState> previousMembers;

  /** The spares that were complete at the last update. Their backfill may be months old. */
  private List<PublicKey> warmSpareKeys = List.of();

  DepartureTracker(ArchiveContext context, DurableFindings findings) {
    ledger = context.signer().ledger();
    clusterId = context.signer().clusterId();
    this.findings = findings;
    findings.listDepartures().stream().map(Departure::new).forEach(departures::add);
  }

  void onRestored() {
    previousMembers = null;
  }

  /** A voter that catches up may execute an admission and its cancellation between two ticks. */
  void onCutExecuted() {
    // The replay at a start passes through states that precede the stored departures.
    if (previousMembers != null) {
      update();
    }
  }

  /** Returns the departures, oldest first, without the shared one. */
  List<Departure> listDepartures() {
    update();
    return List.copyOf(departures);
  }

  /** Finds the removal of {@code memberKey}, or the latest region change if that is null. */
  @Nullable Departure findDeparture(@Nullable PublicKey memberKey) {
    update();
    return departures.stream()
        .filter(departure -> Objects.equals(departure.findMemberKey(), memberKey))
        .findAny()
        .orElse(null);
  }

  @Nullable Departure findSharedDeparture() {
    update();
    return sharedDeparture;
  }

  Departure getOrCreateSharedDeparture() {
    update();
    if (sharedDeparture == null) {
      sharedDeparture =
          new Departure(new DepartureEvidence(null, Entry.NO_POSITION, false, null, false, 0));
    }
    return sharedDeparture;
  }

  /** Drops the released members that the ledger does not list, and stores the other evidence. */
  void storeEvidence(Predicate<Departure> isReleased) {
    departures.removeIf(
        departure -> departure.member != null && !departure.isListed && isReleased.test(departure));
    findings.setDepartures(departures.stream().map(Departure::toEvidence).toList());
  }

  /**
   * Returns whether a confirmation of {@code ledgerSize} releases a retired region, or renews the
   * bound on losses after a role change. A later network epoch's renewal includes the earlier ones.
   */
  boolean isRegionReleaseSize(long ledgerSize) {
    long position = ledgerSize - 1;
    long roleChangePosition = findRoleChangePosition();
    return ledger.getClusters().stream()
            .anyMatch(cluster -> cluster.getRetirementPosition() == position)
        || (roleChangePosition != Entry.NO_POSITION
            && ledger.getNetworkEpochs().stream()
                .anyMatch(epoch -> epoch.startPosition() == position));
  }

  /**
   * Returns the start of the latest network epoch that promoted or demoted a region, or {@link
   * Entry#NO_POSITION}. Its renewal permits the loss of regions that may hold the last intact copy.
   */
  private long findRoleChangePosition() {
    List<NetworkEpoch> epochs = ledger.getNetworkEpochs();
    for (int index = epochs.size() - 1; index > 0; index--) {
      Topology previous = epochs.get(index - 1).topology();
      Topology current = epochs.get(index).topology();
      if (current.clusterIds().stream()
          .filter(previous.clusterIds()::contains)
          .anyMatch(id -> previous.isAcceptor(id) != current.isAcceptor(id))) {
        return epochs.get(index).startPosition();
      }
    }
    return Entry.NO_POSITION;
  }

  private void update() {
    ClusterState cluster = ledger.findCluster(clusterId);
    if (cluster != null) {
      addRegionChange();
      updateRemovals(cluster);
    }
  }

  private void addRegionChange() {
    long position =
        ledger.getClusters().stream()
            .mapToLong(ClusterState::getRetirementPosition)
            .reduce(findRoleChangePosition(), Math::max);
    departures.removeIf(departure -> departure.member == null && departure.sequence < position);
    if (position != Entry.NO_POSITION
        && departures.stream().allMatch(departure -> departure.member != null)) {
      departures.add(new Departure(new DepartureEvidence(null, position, false, null, false, 0)));
    }
  }

  private void updateRemovals(ClusterState cluster) {
    List<MemberState> members = cluster.getMembers();
    List<MemberState> previous = previousMembers;
    if (members.equals(previous)) {
      return;
    }
    previousMembers = List.copyOf(members);
    if (previous == null
        || previous.stream()
            .map(MemberState::getIdentityKey)
            .anyMatch(key -> cluster.findMember(key) == null && !isDiskVerified(key))) {
      sharedDeparture = null;
    }
    departures.removeIf(
        departure -> hasEnded(departure, cluster, /* isRestored= */ previous == null));
    for (Departure departure : departures) {
      MemberState member =
          departure.member == null ? null : cluster.findMember(departure.member.identityKey());
      departure.isListed = member != null;
      departure.sequence = member == null ? departure.sequence : member.getNextSequence();
    }
    PublicKey successorKey = previous == null ? null : findSuccessor(previous, members);
    members.stream()
        .filter(member -> member.getRole() == MemberRole.RETIRING)
        .forEach(member -> addRemoval(member, successorKey));
    warmSpareKeys =
        members.stream()
            .filter(MemberState::isComplete)
            .map(MemberState::getIdentityKey)
            .filter(key -> cluster.getRotation().findSpare(key) != null)
            .toList();
  }

  private boolean isDiskVerified(PublicKey memberKey) {
    return departures.stream()
        .anyMatch(
            departure -> departure.isDiskVerified && memberKey.equals(departure.findMemberKey()));
  }

  private static boolean hasEnded(Departure departure, ClusterState cluster, boolean isRestored) {
    if (departure.member == null) {
      return false;
    }
    MemberState member = cluster.findMember(departure.member.identityKey());
    if (member == null) {
      // A full list drops its oldest member without a handover.
      return departure.isListed
          && cluster.getMembers().stream()
                  .filter(other -> other.getRole() == MemberRole.RETIRING)
                  .count()
              < Configuration.MAX_RETIRING_COUNT;
    }
    // A snapshot may hide an admission and a second removal, which raise the sequence number.
    return member.getRole() != MemberRole.RETIRING
        || (isRestored && member.getNextSequence() != departure.sequence);
  }

  private void addRemoval(MemberState member, @Nullable PublicKey successorKey) {
    if (departures.stream()
        .noneMatch(departure -> member.getIdentityKey().equals(departure.findMemberKey()))) {
      departures.add(
          new Departure(
              new DepartureEvidence(
                  member.getMember(), member.getNextSequence(), true, successorKey, false, 0)));
    }
  }

  /** Returns the added voter, if its backfill is evidence for the departure. */
  private @Nullable PublicKey findSuccessor(List<MemberState> previous, List<MemberState> current) {
    List<PublicKey> previousKeys = listVoterKeys(previous);
    return listVoterKeys(current).stream()
        .filter(key -> !previousKeys.contains(key) && !warmSpareKeys.contains(key))
        .findAny()
        .orElse(null);
  }

  private static List<PublicKey> listVoterKeys(List<MemberState> members) {
    return members.stream()
        .filter(member -> member.getRole() == MemberRole.VOTER)
        .map(MemberState::getIdentityKey)
        .toList();
  }
}
