package io.kestrel.server.api;

import static io.kestrel.server.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.runtime.ReplicaThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SessionEventQueueTest {
  @Test
  void blocksTheApiThreadAtItsLimitUntilTheReplicaThreadContinues() {
    CompletableFuture<Void> resume = new CompletableFuture<>();
    AtomicInteger submittedCount = new AtomicInteger();
    AtomicInteger handledCount = new AtomicInteger();
    try (EventLoops loops = new EventLoops()) {
      ReplicaThread thread = new ReplicaThread(loops.getReplicaLoop());
      SessionEventQueue queue = new SessionEventQueue(loops.getReplicaLoop(), thread);
      CompletableFuture<Void> blocked = new CompletableFuture<>();
      thread.execute(
          () -> {
            blocked.complete(null);
            resume.join();
          });
      blocked.join();
      Thread apiThread =
          Thread.ofPlatform()
              .daemon()
              .start(
                  () -> {
                    for (; submittedCount.get() < 10; submittedCount.incrementAndGet()) {
                      queue.submitEvent(1_000_000, handledCount::incrementAndGet);
                    }
                  });

      waitUntil(
          () ->
              !apiThread.isAlive()
                  || (submittedCount.get() >= 4 && apiThread.getState() == Thread.State.WAITING));
      assertThat(submittedCount).hasValue(4);
      resume.complete(null);
      waitUntil(() -> handledCount.get() == 10);
    }
  }
}
