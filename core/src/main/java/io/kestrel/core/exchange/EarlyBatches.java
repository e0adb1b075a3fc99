package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Batches that overtook the one that starts their epoch, and so cannot be verified yet. Without
 * them, a reordered datagram at a change of epoch would cost a fetch.
 */
final class EarlyBatches {
  private static final int MAX_COUNT = 32;
  private static final int MAX_BYTES = 2 << 20;

  record Entry(PublicKey sender, ExchangeMessage.BatchDelivery delivery) {}

  private final List<Entry> entries = new ArrayList<>();
  private long epoch;

  /** Keeps {@code delivery} if it is close to the tip of {@code chain}, and there is room. */
  void addBatch(Chain chain, PublicKey sender, ExchangeMessage.BatchDelivery delivery) {
    int sizeBytes = entries.stream().mapToInt(entry -> entry.delivery().buffer().length).sum();
    if (delivery.height() <= chain.getHeight() + MAX_COUNT
        && entries.size() < MAX_COUNT
        && sizeBytes + delivery.buffer().length <= MAX_BYTES) {
      entries.add(new Entry(sender, delivery));
    }
  }

  /**
   * Returns the batches above the tip if {@code chain} has entered another epoch, and else none.
   */
  List<Entry> takeVerifiable(Chain chain) {
    entries.removeIf(entry -> entry.delivery().height() <= chain.getHeight());
    if (epoch == chain.getConfiguration().epoch()) {
      return List.of();
    }
    epoch = chain.getConfiguration().epoch();
    List<Entry> taken = List.copyOf(entries);
    entries.clear();
    return taken;
  }
}
