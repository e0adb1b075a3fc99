package io.kestrel.core.verification;

import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * The ordering stage's access to execution's {@link TransferIdIndex}. The thread-safe methods are
 * called directly, and the second stage of a look-up goes through a port.
 */
public final class IdIndexClient implements TransferIdIndex {
  /** The capacity of the port: the requests of a full pool. Further look-ups stay unresolved. */
  public static final int MAX_UNDELIVERED_LOOKUP_COUNT = 32_768;

  private final TransferIdIndex index;
  private final StagePort<TransferIdIndex> port;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;

  public IdIndexClient(
      TransferIdIndex index,
      StagePort<TransferIdIndex> port,
      Scheduler scheduler,
      Diagnostics diagnostics) {
    this.index = index;
    this.port = port;
    this.scheduler = scheduler;
    this.diagnostics = diagnostics;
  }

  @Override
  public long[] findPositions(List<TransferKey> keys) {
    return index.findPositions(keys);
  }

  @Override
  public void expectLookups(int bankId) {
    index.expectLookups(bankId);
  }

  @Override
  public void resolvePositions(
      int queueId,
      List<TransferKey> keys,
      long[] positions,
      BooleanSupplier isNeeded,
      Runnable onFinished) {
    if (port.isFull()) {
      diagnostics.countEvent("id_lookup_failed");
      scheduler.schedule(0, onFinished);
      return;
    }
    // isNeeded reads ordering's state, so execution gets a copy of its value.
    AtomicBoolean isPending = new AtomicBoolean(true);
    pollUntilUnneeded(isNeeded, isPending);
    long[] ownedPositions = positions.clone();
    port.<long[]>request(
        (target, reply) ->
            target.resolvePositions(
                queueId, keys, ownedPositions, isPending::get, () -> reply.accept(ownedPositions)),
        resolved -> {
          isPending.set(false);
          System.arraycopy(resolved, 0, positions, 0, positions.length);
          onFinished.run();
        });
  }

  private void pollUntilUnneeded(BooleanSupplier isNeeded, AtomicBoolean isPending) {
    if (isPending.get() && isNeeded.getAsBoolean()) {
      scheduler.schedule(Scheduler.TICK_NANOS, () -> pollUntilUnneeded(isNeeded, isPending));
    } else {
      isPending.set(false);
    }
  }
}
