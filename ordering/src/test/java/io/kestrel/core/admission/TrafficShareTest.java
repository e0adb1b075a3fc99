package io.kestrel.core.admission;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrafficShareTest {
  @Test
  void smallChainIsMajorOnlyAfterTheLargeOneHasStopped() {
    TrafficShare share = new TrafficShare();
    share.recordBatch(900, /* isOwn= */ false, 0);
    share.recordBatch(100, /* isOwn= */ true, 0);
    assertThat(share.isMajor()).isFalse();

    share.recordBatch(100, /* isOwn= */ true, SECONDS.toNanos(1));

    assertThat(share.isMajor()).isTrue();
  }
}
