package io.kestrel.testkit.campaign;

import io.kestrel.testkit.simulator.SimulationFailure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Runs consecutive seeds of a {@link Scenario} on all cores. */
public final class Campaign {
  private final NavigableMap<Long, String> failureBySeed = new TreeMap<>();
  private final NavigableMap<String, Long> seedCountByEvent = new TreeMap<>();
  private long completedCount;

  /**
   * What a campaign found.
   *
   * @param failureBySeed each failed seed's report, whose first line is the cause
   * @param seedCountByEvent for each diagnostic event, how many seeds reached it
   */
  public record Result(
      long seedCount,
      NavigableMap<Long, String> failureBySeed,
      NavigableMap<String, Long> seedCountByEvent) {}

  private Campaign() {}

  /** Runs seeds of {@link ScenarioKind#FAULTS}. */
  public static Result runSeeds(long firstSeed, long seedCount, LongConsumer onProgress) {
    return runSeeds(ScenarioKind.FAULTS, firstSeed, seedCount, onProgress);
  }

  /** Runs the seeds, and passes the number of completed ones to {@code onProgress}. */
  public static Result runSeeds(
      ScenarioKind kind, long firstSeed, long seedCount, LongConsumer onProgress) {
    Campaign campaign = new Campaign();
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (long seed = nextSeed.getAndIncrement();
                  seed < firstSeed + seedCount;
                  seed = nextSeed.getAndIncrement()) {
                campaign.runSeed(kind, seed, onProgress);
              }
            });
    return new Result(seedCount, campaign.failureBySeed, campaign.seedCountByEvent);
  }

  private void runSeed(ScenarioKind kind, long seed, LongConsumer onProgress) {
    Scenario scenario = kind.createScenario(seed);
    String report = null;
    try {
      scenario.run();
    } catch (SimulationFailure | RuntimeException failure) {
      StringWriter trace = new StringWriter();
      failure.printStackTrace(new PrintWriter(trace));
      report = trace.toString();
    }
    synchronized (this) {
      if (report != null) {
        failureBySeed.put(seed, report);
      }
      scenario
          .getSimulation()
          .getLog()
          .getCounts()
          .keySet()
          .forEach(name -> seedCountByEvent.merge(name, 1L, Long::sum));
      onProgress.accept(++completedCount);
    }
  }
}
