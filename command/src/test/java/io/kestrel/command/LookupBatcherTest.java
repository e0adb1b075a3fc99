package io.kestrel.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LookupBatcherTest {
  @Test
  void mergesOnlyLookupsThatPrecedeTheRead() {
    List<Integer> keyCounts = new ArrayList<>();
    Queue<Runnable> reads = new ArrayDeque<>();
    LookupBatcher batcher =
        new LookupBatcher(
            keys -> {
              keyCounts.add(keys.size());
              return Map.of();
            },
            reads::add);

    var first = batcher.findEntries(createKeys(1));
    var second = batcher.findEntries(createKeys(2));
    reads.remove().run();
    var late = batcher.findEntries(createKeys(1));
    var full = batcher.findEntries(createKeys(BankClient.MAX_LOOKUP_COUNT));

    assertThat(List.of(first, second, late, full))
        .map(CompletableFuture::isDone)
        .containsExactly(true, true, false, false);
    reads.forEach(Runnable::run);
    assertThat(keyCounts).containsExactly(3, 1, BankClient.MAX_LOOKUP_COUNT);
  }

  private static List<UUID> createKeys(int count) {
    return Stream.generate(UUID::randomUUID).limit(count).toList();
  }
}
