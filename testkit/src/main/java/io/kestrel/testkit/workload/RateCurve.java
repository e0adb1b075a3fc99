package io.kestrel.testkit.workload;

import io.kestrel.support.InputException;
import java.util.List;

/** A rate that is linear between its points and constant before the first and after the last. */
public record RateCurve(List<Point> points) {
  static final double MAX_RATE = 10_000_000;

  /** The rate, per second, at one time. */
  public record Point(double timeSeconds, double rate) {}

  public static RateCurve createConstant(double rate) {
    return new RateCurve(List.of(new Point(0, rate)));
  }

  public double getRateAt(double timeSeconds) {
    Point previous = points.getFirst();
    if (timeSeconds <= previous.timeSeconds) {
      return previous.rate;
    }
    for (int i = 1; i < points.size(); i++) {
      Point next = points.get(i);
      if (timeSeconds < next.timeSeconds) {
        double fraction =
            (timeSeconds - previous.timeSeconds) / (next.timeSeconds - previous.timeSeconds);
        return previous.rate + fraction * (next.rate - previous.rate);
      }
      previous = next;
    }
    return previous.rate;
  }

  public double getPeakRate() {
    return points.stream().mapToDouble(Point::rate).max().orElseThrow();
  }

  /** Returns the expected number of arrivals between the two times. */
  public double integrateBetween(double startSeconds, double endSeconds) {
    double total = 0;
    double time = startSeconds;
    for (Point point : points) {
      double segmentEnd = Math.clamp(point.timeSeconds, time, endSeconds);
      total += getRateAt((time + segmentEnd) / 2) * (segmentEnd - time);
      time = segmentEnd;
    }
    return total + points.getLast().rate * (endSeconds - time);
  }

  RateCurve scaleToPeak(double peakRate) {
    if (!(peakRate >= 0 && peakRate <= MAX_RATE)) {
      throw new InputException(
          "--rate=%s, expected a number from 0 to %.0f".formatted(peakRate, MAX_RATE));
    }
    double currentPeak = getPeakRate();
    if (currentPeak == 0) {
      throw new InputException(
          "traffic.rate is 0 throughout, so --rate cannot scale it; set a rate in the file");
    }
    return new RateCurve(
        points.stream()
            .map(point -> new Point(point.timeSeconds, point.rate * peakRate / currentPeak))
            .toList());
  }
}
