package io.kestrel.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.kestrel.client.scripted.VirtualScheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StoppableSchedulerTest {
  @Test
  void continuesAPeriodicTaskAfterAnException() {
    VirtualScheduler scheduler = new VirtualScheduler();
    AtomicInteger runCount = new AtomicInteger();
    new StoppableScheduler(scheduler)
        .schedulePeriodically(
            Duration.ofSeconds(2).toNanos(),
            () -> {
              if (runCount.incrementAndGet() == 1) {
                throw new IllegalStateException("scripted");
              }
            });

    assertThatIllegalStateException().isThrownBy(() -> scheduler.advance(Duration.ofSeconds(3)));
    scheduler.advance(Duration.ofSeconds(3));

    assertThat(runCount).hasValue(2);
  }
}
