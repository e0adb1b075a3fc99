package io.kestrel.server.monitoring;

/** The number of samples of a duration, and their sum. */
public record DurationTotal(long count, long sumNanos) {
  public DurationTotal add(DurationTotal other) {
    return new DurationTotal(count + other.count, sumNanos + other.sumNanos);
  }

  public DurationTotal subtract(DurationTotal other) {
    return new DurationTotal(count - other.count, sumNanos - other.sumNanos);
  }
}
