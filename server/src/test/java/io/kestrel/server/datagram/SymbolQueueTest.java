package io.kestrel.server.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Topic;
import org.junit.jupiter.api.Test;

class SymbolQueueTest {
  @Test
  void boundsUnsentAndUnacknowledgedSymbols() {
    SymbolQueue queue = new SymbolQueue();
    int queuedCount = 0;
    for (int count = 0; count < 20_000; count++) {
      queuedCount += queue.offer(Topic.EXCHANGE, new byte[1]) ? 1 : 0;
      if (queue.hasNewSymbol()) {
        var _ = queue.takeNewSymbol(0);
      }
    }

    assertThat(queue.getNextIndex()).isEqualTo(8_192);
    assertThat(queuedCount).isEqualTo(2 * 8_192);
  }
}
