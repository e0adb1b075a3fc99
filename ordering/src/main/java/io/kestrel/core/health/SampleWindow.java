package io.kestrel.core.health;

import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the step times and changes of role of the last seconds, and forwards all diagnostics. Any
 * stage may record a duration; only ordering reads the samples.
 */
public final class SampleWindow implements Diagnostics {
  static final int SAMPLE_COUNT = 10;

  private final Diagnostics delegate;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private Sample openSample = new Sample();

  public SampleWindow(Diagnostics delegate) {
    this.delegate = delegate;
    Stream.generate(Sample::new).limit(SAMPLE_COUNT).forEach(samples::add);
  }

  @Override
  public void countEvent(String name) {
    delegate.countEvent(name);
  }

  @Override
  public void recordDuration(String name, long durationNanos) {
    synchronized (this) {
      openSample.recordDuration(name, durationNanos);
    }
    delegate.recordDuration(name, durationNanos);
  }

  @Override
  public void recordEvent(String name, String detailFormat, Object... arguments) {
    switch (name) {
      case "view_changed" -> openSample.leaderChanged = true;
      case "term_changed" -> openSample.coordinatorChanged = true;
      default -> {}
    }
    delegate.recordEvent(name, detailFormat, arguments);
  }

  @Override
  public void recordRejection(String name, String detailFormat, Object... arguments) {
    delegate.recordRejection(name, detailFormat, arguments);
  }

  Sample getOpenSample() {
    return openSample;
  }

  synchronized void closeSample() {
    samples.removeLast();
    samples.addFirst(openSample);
    openSample = new Sample();
  }

  /** Returns the last {@code count} closed samples, newest first. */
  List<Sample> listSamples(int count) {
    return samples.stream().limit(count).toList();
  }
}
