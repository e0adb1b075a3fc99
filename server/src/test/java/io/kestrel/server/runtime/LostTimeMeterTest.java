package io.kestrel.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostTimeMeterTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a busy machine, 12.5, 1.0, 0, 0",
    "stops of the process, 50, 0.5, 0, 800",
    "steal time on a busy machine, 10, 0.8, 0.4, 500",
    "steal time on an idle machine, 10, 0.02, 0.01, 20",
    "steal time that also delays the sleep, 20, 0.8, 0.6, 750"
  })
  void countsLostMillisOfOneSecond(
      String description, double sleepMillis, double load, double steal, long expectedMillis) {
    LostTimeMeter meter = new LostTimeMeter(() -> new CoreLoadSampler.Shares(load, steal));

    for (int count = 0; count < 1_000 / sleepMillis; count++) {
      meter.recordSleep(Math.round(sleepMillis * 1e6));
    }

    assertThat(TimeUnit.NANOSECONDS.toMillis(meter.getLostNanos()))
        .as(description)
        .isEqualTo(expectedMillis);
  }
}
