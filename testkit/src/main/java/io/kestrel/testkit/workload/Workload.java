package io.kestrel.testkit.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * One validated run. Times count from the end of the warm-up.
 *
 * @param tuningTable the lines of every replica's {@code [tuning]} table
 * @param events every occurrence of every event, with repetitions expanded, ordered by time
 */
public record Workload(
    String name,
    long seed,
    double warmupSeconds,
    double durationSeconds,
    Topology topology,
    String tuningTable,
    Population population,
    Traffic traffic,
    List<Event> events) {

  /** Returns this workload with its rate curve scaled so that the peak is {@code peakRate}. */
  public Workload scaleToPeakRate(double peakRate) {
    Traffic scaled = traffic.replaceRate(traffic.rate().scaleToPeak(peakRate));
    return new Workload(
        name,
        seed,
        warmupSeconds,
        durationSeconds,
        topology,
        tuningTable,
        population,
        scaled,
        events);
  }

  public Workload removeEvents() {
    return new Workload(
        name,
        seed,
        warmupSeconds,
        durationSeconds,
        topology,
        tuningTable,
        population,
        traffic,
        List.of());
  }

  /** Returns the regions of the genesis followed by those that events add. */
  public List<String> getAllRegions() {
    List<String> regions = new ArrayList<>(topology.getRegions());
    for (Event event : events) {
      if (event.action() instanceof Action.AddRegion addition) {
        regions.add(addition.region());
      }
    }
    return regions;
  }
}
