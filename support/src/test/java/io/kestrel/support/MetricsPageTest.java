package io.kestrel.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.runtime.LatencyHistogram;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MetricsPageTest {
  private final MetricsPage page = new MetricsPage();

  @Test
  void keepsNamesAndTypesAndEscapesLabelValues() {
    page.addValues("build_info", "Help.", "version", Map.of("a\"b", 1));
    page.addValue("events_total", "Help.", 3);

    assertThat(page.formatText().lines())
        .contains(
            "# TYPE build_info gauge",
            "build_info{version=\"a\\\"b\"} 1.0",
            "# TYPE events_total counter",
            "events_total 3.0");
  }

  @Test
  void writesCumulativeBucketsInSeconds() {
    LatencyHistogram histogram = new LatencyHistogram();
    LongStream.of(5, 995, 20_000)
        .map(TimeUnit.MILLISECONDS::toNanos)
        .forEach(histogram::addDuration);
    page.addHistogram("delay_seconds", "Help.", histogram.getTotals());

    assertThat(page.formatText().lines())
        .containsSubsequence(
            "delay_seconds_bucket{le=\"0.01\"} 1",
            "delay_seconds_bucket{le=\"0.75\"} 1",
            "delay_seconds_bucket{le=\"1.0\"} 2",
            "delay_seconds_bucket{le=\"+Inf\"} 3",
            "delay_seconds_count 3",
            "delay_seconds_sum 21.0");
  }
}
