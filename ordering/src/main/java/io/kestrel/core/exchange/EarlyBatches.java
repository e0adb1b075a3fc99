package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches that cannot be verified before their parent arrives: they are of a later epoch, or have
 * no certificate. Without them, a reordered datagram would cost a fetch.
 */
final class EarlyBatches {
  private static final int MAX_COUNT = 32;
  private static final int MAX_BYTES = 2 << 20;

  record Entry(PublicKey sender, ExchangeMessage.BatchDelivery delivery) {}

  private final List<Entry> entries = new ArrayList<>();

  /** Keeps {@code delivery} if it is close to the tip of {@code chain}, and there is room. */
  void addBatch(Chain chain, PublicKey sender, ExchangeMessage.BatchDelivery delivery) {
    int sizeBytes = entries.stream().mapToInt(entry -> entry.delivery().buffer().length).sum();
    if (delivery.height() <= chain.getHeight() + MAX_COUNT
        && entries.size() < MAX_COUNT
        && sizeBytes + delivery.buffer().length <= MAX_BYTES) {
      entries.add(new Entry(sender, delivery));
    }
  }

  /** Returns a batch at {@code height}, or null, and forgets it and those below it. */
  @Nullable Entry takeBatch(long height) {
    entries.removeIf(entry -> entry.delivery().height() < height);
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).delivery().height() == height) {
        return entries.remove(index);
      }
    }
    return null;
  }
}
