package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Answers a peer's {@link HistoryHandover}. A request beyond the durable size is refused and starts
 * a flush, so that its repetition succeeds. Used on the execution stage.
 */
public final class StoredHistory {
  /** What this replica has read back from its disk and its region's archive. */
  public interface ReadBacks {
    boolean isArchiveIntact();

    boolean isRecordedPrefixUnavailable(long ledgerSize);

    boolean isReadBackComplete(PublicKey requester, long ledgerSize);

    boolean awaitsDiskReadBack(PublicKey requester);

    /** Returns whether an unlisted {@code requester} has a shorter ledger, and is released. */
    boolean releasesUnlisted(PublicKey requester, long executedHeight);

    List<String> listAwaitedMembers();
  }

  private final int ownClusterId;
  private final ReplicaStorage storage;
  private final Ledger ledger;
  private final BooleanSupplier isCompleteVoter;
  private final ReadBacks readBacks;
  private final Workers workers;
  private long durableSize;

  /** The result of {@link #computeRevision} when the flush of {@link #durableSize} began. */
  private long durableRevision;

  /** The highest retention floor since that flush began. It covers no lower position. */
  private long durableFloor;

  /** The same for the flush that runs. */
  private long flushFloor;

  private long incompleteTickCount;
  private boolean flushRequested;
  private boolean flushing;

  /**
   * Creates the responder.
   *
   * @param isCompleteVoter whether this replica lacks no entry and no proof, and is a voter. Its
   *     own handover then covers all that it confirms.
   */
  public StoredHistory(
      int ownClusterId,
      ReplicaStorage storage,
      Ledger ledger,
      BooleanSupplier isCompleteVoter,
      ReadBacks readBacks,
      Workers workers) {
    this.readBacks = readBacks;
    this.ownClusterId = ownClusterId;
    this.storage = storage;
    this.ledger = ledger;
    this.isCompleteVoter = isCompleteVoter;
    this.workers = workers;
  }

  /**
   * Returns whether a replica that has left, and is an unknown peer, may ask for {@code
   * ledgerSize}: the end of a retired cluster, or a recorded prefix.
   */
  public boolean isDepartureSize(long ledgerSize) {
    return ledger.getClusters().stream()
        .anyMatch(
            cluster ->
                ledgerSize <= cluster.getHistory().heldSize()
                    || (cluster.getStatus() == ClusterStatus.RETIRED
                        && cluster.getRetirementPosition() + 1 == ledgerSize));
  }

  /** A learner is refused, since this replica has yet to execute its removal. */
  public SyncResponse confirmEpoch(PublicKey requester, long epoch) {
    MemberState member = ledger.findMember(ownClusterId, requester);
    return isCompleteVoter.getAsBoolean()
            && epoch <= ledger.getConfiguration(ownClusterId).epoch()
            && (member == null || member.getRole() != MemberRole.LEARNER)
            && !readBacks.awaitsDiskReadBack(requester)
        ? confirmLocalSize(ledger.getClusters().get(ownClusterId).getEpochStartPosition() + 1)
        : new SyncResponse.Unavailable();
  }

  /** Answers a learner that may have missed its cancellation. */
  public SyncResponse confirmUnlisted(PublicKey requester, long executedHeight) {
    return ledger.findMember(ownClusterId, requester) == null
            && confirmEpoch(requester, 0) instanceof SyncResponse.Stored stored
            && readBacks.releasesUnlisted(requester, executedHeight)
        ? stored
        : new SyncResponse.Unavailable();
  }

  /**
   * Confirms the history up to the own cluster's latest epoch, and up to every retirement. That
   * releases each removed member that {@link #listAwaitedMembers} omits.
   */
  public boolean confirmDepartures() {
    if (!isCompleteVoter.getAsBoolean()) {
      return false;
    }
    long lastPosition =
        ledger.getClusters().stream()
            .mapToLong(ClusterState::getRetirementPosition)
            .reduce(ledger.getClusters().get(ownClusterId).getEpochStartPosition(), Math::max);
    return confirmLocalSize(lastPosition + 1) instanceof SyncResponse.Stored;
  }

  public List<String> listAwaitedMembers() {
    return readBacks.listAwaitedMembers();
  }

  public SyncResponse reportTopology() {
    return new SyncResponse.ExecutedTopology(ledger.getTopology());
  }

  /** Confirms the archive too, on which the retirement of another region relies. */
  public SyncResponse confirmSize(PublicKey requester, long ledgerSize) {
    return readBacks.isArchiveIntact()
            && !readBacks.isRecordedPrefixUnavailable(ledgerSize)
            && readBacks.isReadBackComplete(requester, ledgerSize)
        ? confirmLocalSize(ledgerSize)
        : new SyncResponse.Unavailable();
  }

  /** Confirms the positions from the retention floor on. */
  public SyncResponse confirmLocalSize(long ledgerSize) {
    if (ledgerSize > ledger.getSize() || !isCompleteVoter.getAsBoolean()) {
      return new SyncResponse.Unavailable();
    }
    boolean isDurable =
        ledgerSize <= durableSize
            && durableRevision == computeRevision()
            && durableFloor <= storage.entries().getRetentionFloor();
    flushRequested |= !isDurable;
    return isDurable ? new SyncResponse.Stored() : new SyncResponse.Unavailable();
  }

  /** Starts at most one flush, however many requests have arrived. */
  public void onTick() {
    if (!isCompleteVoter.getAsBoolean()) {
      incompleteTickCount++;
      flushRequested = false;
    }
    long floor = storage.entries().getRetentionFloor();
    durableFloor = Math.max(durableFloor, floor);
    flushFloor = Math.max(flushFloor, floor);
    long revision = computeRevision();
    if (!flushRequested || flushing || !storage.entries().getMissingRanges().isEmpty()) {
      return;
    }
    flushing = true;
    long size = ledger.getSize();
    flushFloor = floor;
    storage
        .entries()
        .flush(
            () ->
                workers.submit(
                    Workers.Pool.MAINTENANCE,
                    () -> {
                      storage.proofs().flush();
                      return size;
                    },
                    flushedSize -> {
                      durableSize = flushedSize;
                      durableRevision = revision;
                      durableFloor = flushFloor;
                      flushRequested = false;
                      flushing = false;
                    }));
  }

  /**
   * Grows with each loss of stored data. A repair is durable only after a flush that follows it.
   */
  private long computeRevision() {
    return incompleteTickCount
        + storage.entries().getRevision()
        + storage.proofs().getDamageCount();
  }
}
