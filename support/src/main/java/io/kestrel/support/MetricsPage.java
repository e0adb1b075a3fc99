package io.kestrel.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.runtime.LatencyHistogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The values of one scrape, as snapshots of the Prometheus client. Without registered instruments,
 * a process loads that library only at its first scrape.
 */
public final class MetricsPage {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  /** Adds a counter if {@code name} ends in {@code _total}, and else a gauge. */
  public void addSamples(String name, String help, Map<Labels, ? extends Number> samples) {
    if (name.endsWith("_total")) {
      var counter = CounterSnapshot.builder().name(name.replaceFirst("_total$", "")).help(help);
      samples.forEach(
          (labels, value) ->
              counter.dataPoint(
                  CounterDataPointSnapshot.builder()
                      .labels(labels)
                      .value(value.doubleValue())
                      .build()));
      snapshots.metricSnapshot(counter.build());
    } else {
      var gauge = GaugeSnapshot.builder().name(name).help(help);
      samples.forEach(
          (labels, value) ->
              gauge.dataPoint(
                  GaugeDataPointSnapshot.builder()
                      .labels(labels)
                      .value(value.doubleValue())
                      .build()));
      snapshots.metricSnapshot(gauge.build());
    }
  }

  public void addValue(String name, String help, Number value) {
    addSamples(name, help, Map.of(Labels.EMPTY, value));
  }

  /** Adds a metric with one sample for each value of {@code label}. */
  public void addValues(
      String name, String help, String label, Map<String, ? extends Number> values) {
    Map<Labels, Number> samples = new HashMap<>();
    values.forEach((labelValue, value) -> samples.put(Labels.of(label, labelValue), value));
    addSamples(name, help, samples);
  }

  public void addFlag(String name, String help, boolean value) {
    addValue(name, help, value ? 1 : 0);
  }

  /** Adds a histogram in seconds. */
  public void addHistogram(String name, String help, LatencyHistogram.Totals totals) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    long previousCount = 0;
    for (LatencyHistogram.Bucket bucket : totals.buckets()) {
      buckets.bucket(bucket.upperBoundMillis() / 1e3, bucket.cumulativeCount() - previousCount);
      previousCount = bucket.cumulativeCount();
    }
    buckets.bucket(Double.POSITIVE_INFINITY, totals.count() - previousCount);
    var dataPoint =
        HistogramDataPointSnapshot.builder()
            .classicHistogramBuckets(buckets.build())
            .sum(totals.sumMillis() / 1e3)
            .build();
    snapshots.metricSnapshot(
        HistogramSnapshot.builder().name(name).help(help).dataPoint(dataPoint).build());
  }

  /** Returns the page in the format of {@link #CONTENT_TYPE}. */
  public String formatText() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots.build());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toString(UTF_8);
  }
}
