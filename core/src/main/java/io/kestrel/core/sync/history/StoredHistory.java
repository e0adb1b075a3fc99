package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import java.util.function.BooleanSupplier;

/**
 * Answers a peer's {@link HistoryHandover}. A request beyond the durable size is refused and starts
 * a flush, so that its repetition succeeds. Used on the replica thread.
 */
public final class StoredHistory {
  /** What this replica knows about the entries that its region has dropped. */
  public interface DroppedPrefix {
    boolean isArchiveIntact();

    boolean isReadBackComplete(long ledgerSize);

    boolean confirmDroppedPrefix();
  }

  private final int ownClusterId;
  private final ReplicaStorage storage;
  private final Ledger ledger;
  private final BooleanSupplier isCompleteVoter;
  private final DroppedPrefix droppedPrefix;
  private final Workers workers;
  private long durableSize;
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
      DroppedPrefix droppedPrefix,
      Workers workers) {
    this.droppedPrefix = droppedPrefix;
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

  public SyncResponse confirmEpoch(long epoch) {
    return isCompleteVoter.getAsBoolean() && epoch <= ledger.getConfiguration(ownClusterId).epoch()
        ? confirmLocalSize(ledger.getClusters().get(ownClusterId).getEpochStartPosition() + 1)
        : new SyncResponse.Unavailable();
  }

  /**
   * Confirms the history up to the own cluster's latest epoch, and up to every retirement. That
   * includes the dropped prefix, while a removed voter may hold a part of it.
   */
  public boolean confirmDepartures() {
    if (!isCompleteVoter.getAsBoolean()) {
      return false;
    }
    long lastPosition =
        ledger.getClusters().stream()
            .mapToLong(ClusterState::getRetirementPosition)
            .reduce(ledger.getClusters().get(ownClusterId).getEpochStartPosition(), Math::max);
    return confirmLocalSize(lastPosition + 1) instanceof SyncResponse.Stored
        && confirmDroppedPrefix();
  }

  boolean confirmDroppedPrefix() {
    return droppedPrefix.confirmDroppedPrefix();
  }

  public SyncResponse confirmRetirement(int clusterId) {
    ClusterState cluster = ledger.findCluster(clusterId);
    return cluster != null && cluster.getStatus() == ClusterStatus.RETIRED
        ? new SyncResponse.Stored()
        : new SyncResponse.Unavailable();
  }

  /** Confirms the archive too, on which the retirement of another region relies. */
  public SyncResponse confirmSize(long ledgerSize) {
    return droppedPrefix.isArchiveIntact() && droppedPrefix.isReadBackComplete(ledgerSize)
        ? confirmLocalSize(ledgerSize)
        : new SyncResponse.Unavailable();
  }

  /** Confirms the positions from the retention floor on. */
  public SyncResponse confirmLocalSize(long ledgerSize) {
    if (ledgerSize > ledger.getSize() || !isCompleteVoter.getAsBoolean()) {
      return new SyncResponse.Unavailable();
    }
    flushRequested |= ledgerSize > durableSize;
    return ledgerSize > durableSize ? new SyncResponse.Unavailable() : new SyncResponse.Stored();
  }

  /** Starts at most one flush, however many requests have arrived. */
  public void onTick() {
    if (!isCompleteVoter.getAsBoolean()) {
      // What a repair fetches is not durable before the next flush.
      durableSize = 0;
      flushRequested = false;
    }
    if (!flushRequested || flushing) {
      return;
    }
    flushing = true;
    long size = ledger.getSize();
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
                      flushRequested = false;
                      flushing = false;
                    }));
  }
}
