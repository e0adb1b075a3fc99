package io.kestrel.core.sync.archive;

import io.kestrel.core.sync.history.Confirmations;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.membership.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the evidence that the prefix which this region has dropped outlives a departure: the
 * retirement of a region, or the removal of one of its own voters. The disks that leave may hold
 * the last copy, so the archive counts only if it has been read back in full since. Used on the
 * replica thread.
 */
final class DepartureCheck {
  /** Within this time, a removed voter that runs usually completes its own handover. */
  private static final long MEMBER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ArchiveContext context;
  private final ArchiveReader reader;
  private final DurableFindings findings;
  private final Ledger ledger;
  private final Confirmations retirementConfirmations;
  private final Confirmations prefixConfirmations;
  private final boolean startedEmpty;

  /** For each retiring member, a position at or after its removal. */
  private final Map<PublicKey, Long> removalPositions = new HashMap<>();

  /** A full list of retiring members drops its oldest without a handover. */
  private long unlistedRemovalPosition = Entry.NO_POSITION;

  /** The last removal after which another region has confirmed the prefix on its disks. */
  private long confirmedRemovalPosition = Entry.NO_POSITION;

  private long polledRetirementPosition = Entry.NO_POSITION;
  private long memberStartNanos = Long.MAX_VALUE;
  private @Nullable PrefixReadBack readBack;

  DepartureCheck(ArchiveContext context, ArchiveReader reader, DurableFindings findings) {
    this.context = context;
    this.reader = reader;
    this.findings = findings;
    ledger = context.signer().ledger();
    retirementConfirmations =
        new Confirmations(context.client(), context.environment().scheduler());
    prefixConfirmations = new Confirmations(context.client(), context.environment().scheduler());
    startedEmpty = context.storage().entries().getSize() == 0;
  }

  /** A snapshot may hide a member's admission and second removal. */
  void onRestored() {
    removalPositions.clear();
  }

  /** {@code isReady} tells that this replica is complete, and its region's store is usable. */
  void onTick(boolean isReady) {
    if (context.getHistory().archive() == null || !context.hasStatus(ClusterStatus.ACTIVE)) {
      readBack = null;
      return;
    }
    pollOwnRegion();
    pollOtherRegions();
    memberStartNanos =
        awaitsRemoval()
            ? Math.min(memberStartNanos, context.getNowNanos() + MEMBER_DELAY_NANOS)
            : Long.MAX_VALUE;
    if (readBack != null && !servesDeparture(readBack.getStartLedgerSize())) {
      readBack = null;
    }
    if (isReadBackDue() && isReady && context.findConfiguration() != null) {
      if (readBack == null) {
        readBack = new PrefixReadBack(context, reader, 0);
      }
      if (readBack.countRemainingEntries() == 0) {
        findings.recordReadBack(readBack.getStartLedgerSize());
        readBack = null;
      } else {
        readBack.verifyNextRange();
      }
    }
  }

  /** Returns the dropped entries that this replica has yet to read back for a departure. */
  long countUnverifiedEntries() {
    if (!context.hasStatus(ClusterStatus.ACTIVE) || !isReadBackDue()) {
      return 0;
    }
    long floor = context.getHistory().getRetentionFloor();
    // A read-back counts only once its end is recorded, and only if it began after the departure.
    return readBack == null
        ? floor
        : Math.min(floor, Math.max(1, readBack.countRemainingEntries()));
  }

  boolean awaitsRetirement() {
    return !findings.isVerifiedAfter(findRetirementPosition());
  }

  boolean awaitsRemoval() {
    return reliesOnArchive() && !findings.isVerifiedAfter(findRemovalPosition());
  }

  /** Returns whether the release of a removed voter depends on this region's archive. */
  boolean reliesOnArchive() {
    return findRemovalPosition() > confirmedRemovalPosition;
  }

  private boolean isReadBackDue() {
    return awaitsRetirement() || (awaitsRemoval() && context.getNowNanos() >= memberStartNanos);
  }

  private boolean servesDeparture(long startLedgerSize) {
    return (awaitsRetirement() && findRetirementPosition() < startLedgerSize)
        || (awaitsRemoval() && servesRemoval(startLedgerSize));
  }

  /** A later removal may end by its own handover, so any unverified one keeps the read-back. */
  private boolean servesRemoval(long startLedgerSize) {
    return findRemovalPosition() < startLedgerSize
        || removalPositions.values().stream()
            .anyMatch(
                position -> position < startLedgerSize && !findings.isVerifiedAfter(position));
  }

  /** A joiner need not repeat the read-back that f + 1 voters confirm. */
  private void pollOwnRegion() {
    if (!startedEmpty || !awaitsRetirement()) {
      return;
    }
    long position = findRetirementPosition();
    if (position != polledRetirementPosition) {
      polledRetirementPosition = position;
      retirementConfirmations.clear();
    }
    if (pollVoters(retirementConfirmations, context.signer().clusterId(), position + 1)) {
      findings.recordReadBack(position + 1);
    }
  }

  /** A region that stores everything makes the archive irrelevant to a removal. */
  private void pollOtherRegions() {
    long floor = context.getHistory().getRetentionFloor();
    if (floor > 0
        && reliesOnArchive()
        && ledger.getTopology().clusterIds().stream()
            .filter(id -> ledger.getClusters().get(id).getHistory().getRetentionFloor() == 0)
            .anyMatch(id -> pollVoters(prefixConfirmations, id, floor))) {
      confirmedRemovalPosition = findRemovalPosition();
    }
  }

  private boolean pollVoters(Confirmations confirmations, int clusterId, long ledgerSize) {
    return confirmations.pollVoters(
        ledger.getConfiguration(clusterId),
        context.signer().identityKey(),
        new SyncRequest.ConfirmStored(ledgerSize));
  }

  private long findRetirementPosition() {
    return ledger.getClusters().stream()
        .mapToLong(ClusterState::getRetirementPosition)
        .reduce(Entry.NO_POSITION, Math::max);
  }

  /** Returns the latest removal whose voter has not reported the end of its own handover. */
  private long findRemovalPosition() {
    ClusterState cluster = ledger.findCluster(context.signer().clusterId());
    if (cluster == null) {
      return Entry.NO_POSITION;
    }
    List<PublicKey> keys =
        cluster.getMembers().stream()
            .filter(member -> member.getRole() == MemberRole.RETIRING)
            .map(MemberState::getIdentityKey)
            .toList();
    if (removalPositions.keySet().retainAll(keys)
        && keys.size() == Configuration.MAX_RETIRING_COUNT) {
      unlistedRemovalPosition = cluster.getEpochStartPosition();
    }
    keys.forEach(key -> removalPositions.putIfAbsent(key, cluster.getEpochStartPosition()));
    return removalPositions.values().stream().reduce(unlistedRemovalPosition, Math::max);
  }
}
