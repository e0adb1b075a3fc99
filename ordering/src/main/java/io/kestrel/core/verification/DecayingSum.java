package io.kestrel.core.verification;

/** A sum whose older amounts count less. At a steady rate it is the amount of one period. */
final class DecayingSum {
  private final long periodNanos;
  private double sum;
  private long lastNanos;

  DecayingSum(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  void addAmount(long amount, long nowNanos) {
    sum = amount + sum / (1 + (double) Math.abs(nowNanos - lastNanos) / periodNanos);
    lastNanos = nowNanos;
  }

  /** Returns the sum at the time of the last amount. */
  double getSum() {
    return sum;
  }
}
