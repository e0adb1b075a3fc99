package io.kestrel.server.runtime;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Measures the time in which the machine does not run this process, whatever the process's load. A
 * thread that only sleeps notices stops of the whole process. A host that withholds a virtual core
 * mostly does so while that core is busy, which only the kernel's steal time shows.
 */
public final class LostTimeMeter {
  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A shorter delay is the wait for another thread's time slice. */
  private static final long MIN_STOP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long STEAL_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A few stolen ticks would otherwise be most of an idle machine's load. */
  private static final double MIN_LOAD = 0.5;

  private final Supplier<CoreLoadSampler.Shares> shareSampler;
  private long sampleElapsedNanos;
  private long sampleStoppedNanos;
  private long closedSamplesNanos;
  private volatile long lostNanos;

  LostTimeMeter(Supplier<CoreLoadSampler.Shares> shareSampler) {
    this.shareSampler = shareSampler;
  }

  /** Returns the meter of this process, which starts at the first call. */
  public static LostTimeMeter getInstance() {
    return ProcessMeter.INSTANCE;
  }

  private static final class ProcessMeter {
    static final LostTimeMeter INSTANCE =
        new LostTimeMeter(new CoreLoadSampler(Path.of("/proc"))::sampleShares);

    static {
      Thread.ofPlatform().name("lost-time").daemon().start(INSTANCE::runMeasurements);
    }
  }

  /** Returns the total since the start. Thread-safe. */
  public long getLostNanos() {
    return lostNanos;
  }

  private void runMeasurements() {
    // The first sample covers the time since the machine's start.
    var _ = shareSampler.get();
    long previousNanos = System.nanoTime();
    while (true) {
      LockSupport.parkNanos(SLEEP_NANOS);
      long nowNanos = System.nanoTime();
      recordSleep(nowNanos - previousNanos);
      previousNanos = nowNanos;
    }
  }

  /** Stolen time also delays the sleep, so only the larger of the two counts in each sample. */
  void recordSleep(long elapsedNanos) {
    long delayNanos = elapsedNanos - SLEEP_NANOS;
    sampleStoppedNanos += delayNanos >= MIN_STOP_NANOS ? delayNanos : 0;
    sampleElapsedNanos += elapsedNanos;
    if (sampleElapsedNanos >= STEAL_SAMPLE_NANOS) {
      CoreLoadSampler.Shares shares = shareSampler.get();
      double stolenShare = shares.steal() / Math.max(shares.load(), MIN_LOAD);
      closedSamplesNanos +=
          Math.max(sampleStoppedNanos, Math.round(stolenShare * sampleElapsedNanos));
      sampleElapsedNanos = 0;
      sampleStoppedNanos = 0;
    }
    lostNanos = closedSamplesNanos + sampleStoppedNanos;
  }
}
