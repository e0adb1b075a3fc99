package io.kestrel.core.replica;

import io.kestrel.core.divergence.DivergenceMonitor;
import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.execution.sync.SyncStatus;
import io.kestrel.core.membership.TransferProgress;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Payload;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends ordering the parts of the {@link ReplicaStatus} that execution owns, whenever they have
 * changed.
 *
 * <p>A restore can open a gap, and a command can start a read-back. Beside the new view, the former
 * status would tell operators to wipe disks. So the status precedes the result of those events,
 * whose window then bounds it.
 */
final class ExecutionStatusPublisher implements ExecutionListener {
  record Status(SyncStatus sync, DivergenceStatus divergence, TransferProgress progress) {}

  private final StateSync sync;
  private final DivergenceMonitor divergence;
  private final TransferProgressTracker progress;
  private final StagePort<Consumer<Status>> ordering;
  private @Nullable Status published;
  private boolean hasExecutedCommands;

  ExecutionStatusPublisher(
      StateSync sync,
      DivergenceMonitor divergence,
      TransferProgressTracker progress,
      StagePort<Consumer<Status>> ordering) {
    this.sync = sync;
    this.divergence = divergence;
    this.progress = progress;
    this.ordering = ordering;
  }

  @Override
  public void onBatchExecuted(BatchHeader header, Payload payload, long firstPosition) {
    hasExecutedCommands |= !payload.commands().isEmpty();
  }

  @Override
  public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
    if (hasExecutedCommands || endsNetworkEpoch) {
      hasExecutedCommands = false;
      sendChangedStatus();
    }
  }

  @Override
  public void onRestored() {
    sendChangedStatus();
  }

  /** Sends nothing while the port is full; a later call catches up. */
  void publishStatus() {
    if (!ordering.isFull()) {
      sendChangedStatus();
    }
  }

  private void sendChangedStatus() {
    SyncStatus syncStatus = sync.getStatus();
    Status status =
        new Status(syncStatus, divergence.getStatus(), progress.sampleProgress(syncStatus));
    if (!status.equals(published)) {
      published = status;
      ordering.send(receiver -> receiver.accept(status));
    }
  }
}
