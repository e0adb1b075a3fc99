package io.kestrel.consensus;

import static io.kestrel.consensus.VirtualClock.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  @Test
  void timeoutOfALaggingVoterCoversARoundAndGrowsWithEachLeaderChange() {
    Configuration configuration = TestKeys.createConfiguration(0, TestKeys.listReplicaIds(4));
    FailureDetector detector =
        new FailureDetector(new StoppedScheduler(), toNanos(750), () -> toNanos(400));

    for (int changeCount = 0; changeCount < 3; changeCount++) {
      assertThat(detector.getTimeoutNanos()).isEqualTo(toNanos(750 + 5 * 400 + changeCount * 375L));
      detector.onVoterPresent(1);
      detector.onVoterPresent(2);
      detector.onViewChanged(1, configuration);
    }
  }

  private static final class StoppedScheduler implements Scheduler {
    @Override
    public long getMonotonicNanos() {
      return 0;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      return () -> {};
    }
  }
}
