package io.kestrel.testkit.profile;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Adds up the intervals between the samples of one process's threads. */
final class ProcessSamples {
  private static final double SATURATED_SHARE = 0.9;
  private static final Pattern TRAILING_NUMBERS = Pattern.compile("[^A-Za-z]+$");

  private final Map<String, ThreadTotals> totalsByThreadId = new HashMap<>();
  private Map<String, ProcFiles.ThreadCounters> previous = Map.of();
  private double previousSeconds;
  private double elapsedSeconds;

  void addSample(double timeSeconds, Map<String, ProcFiles.ThreadCounters> threads) {
    if (!previous.isEmpty() && !threads.isEmpty()) {
      double intervalSeconds = timeSeconds - previousSeconds;
      elapsedSeconds += intervalSeconds;
      threads.forEach(
          (threadId, counters) ->
              totalsByThreadId
                  .computeIfAbsent(threadId, _ -> new ThreadTotals())
                  .addInterval(
                      previous.getOrDefault(threadId, new ProcFiles.ThreadCounters("", 0, 0, 0)),
                      counters,
                      intervalSeconds));
    }
    previous = threads;
    previousSeconds = timeSeconds;
  }

  double getElapsedSeconds() {
    return elapsedSeconds;
  }

  Map<String, MachineProfile.ThreadGroupProfile> summarizeGroups() {
    Map<String, MachineProfile.ThreadGroupProfile> groups = new TreeMap<>();
    totalsByThreadId.values().stream()
        .collect(
            Collectors.groupingBy(thread -> TRAILING_NUMBERS.matcher(thread.name).replaceAll("")))
        .forEach((name, threads) -> groups.put(name, summarizeGroup(threads)));
    return groups;
  }

  private MachineProfile.ThreadGroupProfile summarizeGroup(List<ThreadTotals> threads) {
    ThreadTotals busiest =
        Collections.max(threads, Comparator.comparingDouble(thread -> thread.runningSeconds));
    return new MachineProfile.ThreadGroupProfile(
        threads.stream().mapToDouble(thread -> thread.runningSeconds).sum() / elapsedSeconds,
        100 * busiest.runningSeconds / elapsedSeconds,
        100 * busiest.kernelSeconds / elapsedSeconds,
        100 * busiest.queuedSeconds / elapsedSeconds,
        100 * busiest.saturatedSeconds / elapsedSeconds);
  }

  private static final class ThreadTotals {
    String name = "";
    double runningSeconds;
    double kernelSeconds;
    double queuedSeconds;
    double saturatedSeconds;

    void addInterval(
        ProcFiles.ThreadCounters start, ProcFiles.ThreadCounters end, double intervalSeconds) {
      double running = end.runningSeconds() - start.runningSeconds();
      double queued = end.queuedSeconds() - start.queuedSeconds();
      name = end.name();
      runningSeconds += running;
      kernelSeconds += end.kernelSeconds() - start.kernelSeconds();
      queuedSeconds += queued;
      saturatedSeconds +=
          running + queued >= SATURATED_SHARE * intervalSeconds ? intervalSeconds : 0;
    }
  }
}
