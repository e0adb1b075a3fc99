package io.kestrel.core.archive;

import io.kestrel.core.sync.history.Confirmations;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the evidence that the history outlives each {@link Departure}. The disks that leave may
 * hold the last copy, so this disk and the archive count only if they have been read back since. A
 * release drops the entries below the retention floor, so it also needs the confirmations of their
 * deletion. Used on the execution stage.
 */
final class DepartureCheck {
  private final ArchiveContext context;
  private final Ledger ledger;
  private final BooleanSupplier isArchiveIntact;
  private final DepartureTracker tracker;
  private final DiskReadBack diskReadBack;
  private final DepartureReadBack archiveReadBack;
  private final Confirmations prefixConfirmations;
  private final OtherRegionsPoll otherRegions;

  /** The prefix that every other region has confirmed at one time. */
  private long deletableSize;

  DepartureCheck(
      ArchiveContext context,
      ArchiveReader reader,
      DurableFindings findings,
      BooleanSupplier isArchiveIntact) {
    this.context = context;
    this.isArchiveIntact = isArchiveIntact;
    ledger = context.signer().ledger();
    tracker = new DepartureTracker(context, findings);
    diskReadBack = new DiskReadBack(context);
    archiveReadBack = new DepartureReadBack(context, reader);
    prefixConfirmations = new Confirmations(context.client(), context.environment().scheduler());
    otherRegions = new OtherRegionsPoll(context);
  }

  void onRestored() {
    tracker.onRestored();
  }

  void onCutExecuted() {
    tracker.onCutExecuted();
  }

  /** {@code isReady} tells that this replica is complete, and its region's store is usable. */
  void onTick(boolean isComplete, boolean isReady) {
    if (!context.hasStatus(ClusterStatus.ACTIVE)) {
      return;
    }
    List<Departure> departures = tracker.listDepartures();
    if (!isPrefixDeletable() && otherRegions.pollPrefix(getFloor())) {
      deletableSize = getFloor();
    }
    pollFullRegions(
        departures.stream()
            .filter(departure -> departure.member != null && !departure.isPrefixStoredElsewhere)
            .toList());
    // A joiner's backfill counts for members that ask only later, so replacements restart no pass.
    Departure shared =
        diskReadBack.isJoining()
            ? tracker.getOrCreateSharedDeparture()
            : tracker.findSharedDeparture();
    diskReadBack.onTick(
        Stream.concat(departures.stream(), Stream.ofNullable(shared)).toList(), isComplete);
    archiveReadBack.onTick(
        shared != null && shared.needsArchiveReadBack
            ? Stream.concat(departures.stream(), Stream.of(shared)).toList()
            : departures,
        isReady);
    tracker.storeEvidence(this::isReleased);
  }

  /** Returns the dropped entries that this replica has yet to read back for a departure. */
  long countUnverifiedEntries() {
    return context.hasStatus(ClusterStatus.ACTIVE)
        ? tracker.listDepartures().stream()
            .mapToLong(archiveReadBack::countUnverifiedEntries)
            .reduce(0, Math::max)
        : 0;
  }

  /** Returns the entries of this disk that a voter has yet to read back for a region change. */
  long countUnverifiedDiskEntries() {
    Departure regionChange =
        context.hasStatus(ClusterStatus.ACTIVE) && context.findConfiguration() != null
            ? tracker.findDeparture(null)
            : null;
    return regionChange == null ? 0 : diskReadBack.countUnverifiedEntries(regionChange);
  }

  /** Returns whether the other regions have confirmed all that this one may drop. */
  boolean isPrefixDeletable() {
    return deletableSize >= getFloor();
  }

  /** {@code memberKey} is null for the latest retirement or role change. */
  boolean awaitsArchive(@Nullable PublicKey memberKey) {
    Departure departure = tracker.findDeparture(memberKey);
    return getFloor() > 0 && departure != null && departure.awaitsArchive();
  }

  boolean awaitsDiskForRegionChange(long ledgerSize) {
    Departure regionChange = tracker.findDeparture(null);
    return regionChange != null
        && !regionChange.isDiskVerified
        && tracker.isRegionReleaseSize(ledgerSize);
  }

  /**
   * Starts the shared read-back for a {@code requester} that is neither listed nor has a departure.
   *
   * @param isCurrent false if this replica may have yet to execute the requester's admission
   */
  boolean awaitsDiskForRequester(PublicKey requester, boolean isCurrent) {
    Departure departure = tracker.findDeparture(requester);
    if (departure != null) {
      return !departure.isDiskVerified;
    }
    return ledger.findMember(context.signer().clusterId(), requester) == null
        && !(isCurrent && tracker.getOrCreateSharedDeparture().isDiskVerified);
  }

  /**
   * Returns whether the evidence covers a {@code requester} that has missed its departure. It does
   * not know what the region has dropped since, so this starts a read-back of the archive.
   */
  boolean releasesUnlisted(PublicKey requester) {
    Departure departure = tracker.findDeparture(requester);
    if (departure == null) {
      departure = tracker.getOrCreateSharedDeparture();
      departure.needsArchiveReadBack = true;
    }
    return isReleased(departure);
  }

  /** Returns the names of the removed members whose release lacks evidence. */
  List<String> listAwaitedMembers() {
    return tracker.listDepartures().stream()
        .filter(departure -> !isReleased(departure))
        .flatMap(departure -> Stream.ofNullable(departure.member))
        .map(Member::name)
        .toList();
  }

  SyncResponse reportReadBackSize(SyncRequest.GetReadBackSize request) {
    Departure departure = tracker.findDeparture(request.memberKey());
    return departure == null || departure.sequence != request.sequence()
        ? new SyncResponse.Unavailable()
        : new SyncResponse.ReadBackSize(departure.verifiedArchiveSize);
  }

  private boolean isReleased(Departure departure) {
    return departure.isDiskVerified
        && isPrefixDeletable()
        && (getFloor() == 0
            || departure.isPrefixStoredElsewhere
            || (!departure.awaitsArchive() && isArchiveIntact.getAsBoolean()));
  }

  /** An acceptor that stores everything makes the archive irrelevant to {@code removals}. */
  private void pollFullRegions(List<Departure> removals) {
    if (getFloor() > 0
        && !removals.isEmpty()
        && ledger.getTopology().acceptorIds().stream()
            .filter(id -> ledger.getClusters().get(id).getHistory().getRetentionFloor() == 0)
            .anyMatch(
                id ->
                    prefixConfirmations.pollVoters(
                        ledger.getConfiguration(id),
                        context.signer().identityKey(),
                        new SyncRequest.ConfirmStored(getFloor())))) {
      removals.forEach(removal -> removal.isPrefixStoredElsewhere = true);
    }
  }

  private long getFloor() {
    return context.getHistory().getRetentionFloor();
  }
}
