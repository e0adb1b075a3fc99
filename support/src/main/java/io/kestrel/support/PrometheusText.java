package io.kestrel.support;

import io.kestrel.protocol.runtime.LatencyHistogram;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Builds the Prometheus text exposition format, version 0.0.4. */
public final class PrometheusText {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final StringBuilder text = new StringBuilder();

  /** Adds a metric. It is a counter if {@code name} ends in {@code _total}, and else a gauge. */
  public void add(String name, String help, Number value) {
    appendHeader(name, help);
    text.append(name).append(' ').append(value).append('\n');
  }

  /** Adds a metric with one sample for each value of {@code label}. Those are identifiers. */
  public void add(String name, String help, String label, Map<String, ? extends Number> samples) {
    appendHeader(name, help);
    samples.forEach(
        (labelValue, value) ->
            text.append("%s{%s=\"%s\"} %s\n".formatted(name, label, labelValue, value)));
  }

  /** Adds a gauge with a sample of 1 for each set of labels, whose values are identifiers. */
  public void addLabelSets(String name, String help, List<Map<String, String>> labelSets) {
    appendHeader(name, help);
    for (Map<String, String> labels : labelSets) {
      StringJoiner line = new StringJoiner(",", name + "{", "} 1\n");
      new TreeMap<>(labels).forEach((label, value) -> line.add(label + "=\"" + value + '"'));
      text.append(line);
    }
  }

  public void addFlag(String name, String help, boolean value) {
    add(name, help, value ? 1 : 0);
  }

  /** Adds a histogram in seconds. */
  public void addHistogram(String name, String help, LatencyHistogram.Totals totals) {
    appendHeader(name, help, "histogram");
    String bucketFormat = name + "_bucket{le=\"%s\"} %s\n";
    for (LatencyHistogram.Bucket bucket : totals.buckets()) {
      text.append(
          bucketFormat.formatted(bucket.upperBoundMillis() / 1e3, bucket.cumulativeCount()));
    }
    text.append(bucketFormat.formatted("+Inf", totals.count()));
    text.append("%s_sum %s\n".formatted(name, totals.sumMillis() / 1e3));
    text.append("%s_count %s\n".formatted(name, totals.count()));
  }

  private void appendHeader(String name, String help) {
    appendHeader(name, help, name.endsWith("_total") ? "counter" : "gauge");
  }

  private void appendHeader(String name, String help, String type) {
    text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help, name, type));
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
