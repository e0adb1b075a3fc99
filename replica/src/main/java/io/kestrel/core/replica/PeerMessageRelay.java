package io.kestrel.core.replica;

import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Passes the handling of peers' messages from ordering to another stage. While that stage lags, a
 * sender may queue only as many bytes as remain free, so no sender displaces the others. All
 * unknown peers count as one sender. The rest is lost, as on a full connection.
 */
final class PeerMessageRelay {
  private static final int MAX_EXECUTION_QUEUE_BYTES = 24 << 20;
  private static final int MAX_API_QUEUE_BYTES = 2 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 256;
  private static final int MAX_IDLE_SENDER_COUNT = 4_096;

  private final StagePort<Consumer<Runnable>> port;
  private final long maxQueuedBytes;
  private final Diagnostics diagnostics;

  /** Only ordering uses the map. The receiving stage decrements the counters. */
  private final Map<PublicKey, AtomicLong> queuedBytesByPeer = new HashMap<>();

  private final AtomicLong unknownPeersQueuedBytes = new AtomicLong();

  PeerMessageRelay(StageId stage, StageLinks links, MemoryBudget budget, Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    maxQueuedBytes = getMaxQueuedBytes(stage, budget);
    port =
        links.createPort(
            stage.getLabel() + "_incoming_bytes", StageId.ORDERING, stage, maxQueuedBytes);
    port.bind(Runnable::run);
  }

  /** Returns the bound on the peer messages of {@code stage}, in each direction. */
  static long getMaxQueuedBytes(StageId stage, MemoryBudget budget) {
    return budget.scaleLimit(
        stage == StageId.API ? MAX_API_QUEUE_BYTES : MAX_EXECUTION_QUEUE_BYTES);
  }

  static long computeCost(byte[] message) {
    return (long) message.length + MESSAGE_OVERHEAD_BYTES;
  }

  /** Runs {@code handler} on the other stage, unless {@code peer} has used its share. */
  void relayMessage(PublicKey peer, boolean isKnown, byte[] message, Runnable handler) {
    AtomicLong queuedBytes = isKnown ? getCounter(peer) : unknownPeersQueuedBytes;
    long cost = computeCost(message);
    if (queuedBytes.get() + cost > maxQueuedBytes - port.getPendingCost()) {
      diagnostics.countEvent("stage_message_dropped");
      return;
    }
    queuedBytes.addAndGet(cost);
    port.send(
        cost,
        executor -> {
          queuedBytes.addAndGet(-cost);
          executor.accept(handler);
        });
  }

  /**
   * Runs {@code handler} on the other stage, in order with the messages, unless it is far behind.
   */
  void relayEvent(Runnable handler) {
    if (port.isFull()) {
      diagnostics.countEvent("stage_message_dropped");
    } else {
      port.send(MESSAGE_OVERHEAD_BYTES, executor -> executor.accept(handler));
    }
  }

  private AtomicLong getCounter(PublicKey peer) {
    if (queuedBytesByPeer.size() > MAX_IDLE_SENDER_COUNT) {
      queuedBytesByPeer.values().removeIf(queuedBytes -> queuedBytes.get() == 0);
    }
    return queuedBytesByPeer.computeIfAbsent(peer, _ -> new AtomicLong());
  }
}
