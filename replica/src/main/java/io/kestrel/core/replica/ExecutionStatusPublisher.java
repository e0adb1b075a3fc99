package io.kestrel.core.replica;

import io.kestrel.core.divergence.DivergenceMonitor;
import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.execution.sync.SyncStatus;
import io.kestrel.core.stage.StagePort;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends ordering the parts of the {@link ReplicaStatus} that execution owns, whenever they have
 * changed. While the port is full it sends none, and a later call catches up.
 */
final class ExecutionStatusPublisher implements ExecutionListener {
  record Status(SyncStatus sync, DivergenceStatus divergence) {}

  private final StateSync sync;
  private final DivergenceMonitor divergence;
  private final StagePort<Consumer<Status>> ordering;
  private @Nullable Status published;

  ExecutionStatusPublisher(
      StateSync sync, DivergenceMonitor divergence, StagePort<Consumer<Status>> ordering) {
    this.sync = sync;
    this.divergence = divergence;
    this.ordering = ordering;
  }

  /** A restore can open a gap, and ordering must not report its size as a complete history. */
  @Override
  public void onRestored() {
    publishStatus();
  }

  void publishStatus() {
    Status status = new Status(sync.getStatus(), divergence.getStatus());
    if (!status.equals(published) && !ordering.isFull()) {
      published = status;
      ordering.send(receiver -> receiver.accept(status));
    }
  }
}
