package io.kestrel.testkit.load;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kestrel.client.ClientStatistics;
import io.kestrel.client.RegionConnection;
import io.kestrel.testkit.emulation.Histograms;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.HdrHistogram.Histogram;

/** Measures what the banks of this process do and cost, and how long their SDK threads lag. */
final class LoadMonitor {
  private static final Duration PROBE_PERIOD = Duration.ofMillis(20);

  /** Counting 20,000 open files takes about 10 ms. */
  private static final int PROBES_PER_FILE_COUNT = 100;

  private static final int MIN_FREE_FILE_COUNT = 20;

  private final BankConnections connections;
  private final Histogram lagMicros = Histograms.createEmpty();

  LoadMonitor(BankConnections connections) {
    this.connections = connections;
  }

  /** Blocks from now until {@code endSeconds}, and returns the usage since time 0. */
  LoadRecord.Usage measureUsage(RunClock clock, double endSeconds) throws InterruptedException {
    List<Executor> threads = connections.listThreadExecutors();
    clock.sleepUntil(0);
    Counters before = readCounters();
    boolean isOutOfFiles = false;
    for (int index = 0; clock.getSeconds() < endSeconds; index++) {
      threads.forEach(thread -> probeThread(thread, clock));
      isOutOfFiles |= index % PROBES_PER_FILE_COUNT == 0 && countFreeFiles() < MIN_FREE_FILE_COUNT;
      Thread.sleep(PROBE_PERIOD);
    }
    Counters after = readCounters();
    // A thread that lags by seconds has not yet recorded its last probes.
    CountDownLatch drained = new CountDownLatch(threads.size());
    threads.forEach(thread -> thread.execute(drained::countDown));
    drained.await();
    return new LoadRecord.Usage(
        after.requestCount - before.requestCount,
        after.transferCount - before.transferCount,
        after.cpuTime.minus(before.cpuTime).toMillis() / 1000.0,
        after.gcMillis - before.gcMillis,
        Histograms.encode(lagMicros),
        isOutOfFiles);
  }

  private void probeThread(Executor thread, RunClock clock) {
    long startMicros = clock.getMicros();
    thread.execute(() -> recordLag(clock.getMicros() - startMicros));
  }

  private synchronized void recordLag(long micros) {
    lagMicros.recordValue(micros);
  }

  private static long countFreeFiles() {
    try {
      return ManagementFactory.getOperatingSystemMXBean()
              instanceof UnixOperatingSystemMXBean system
          ? system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()
          : Long.MAX_VALUE;
    } catch (InternalError _) {
      // The JDK reports in this way that it could not open the directory of descriptors.
      return 0;
    }
  }

  private Counters readCounters() {
    List<ClientStatistics> statistics =
        connections.getOpenConnections().stream().map(RegionConnection::getStatistics).toList();
    return new Counters(
        statistics.stream().mapToLong(ClientStatistics::requestCount).sum(),
        statistics.stream().mapToLong(ClientStatistics::transferCount).sum(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO),
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            // A concurrent collector reports its cycles and its pauses separately.
            .filter(bean -> !bean.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }

  private record Counters(long requestCount, long transferCount, Duration cpuTime, long gcMillis) {}
}
