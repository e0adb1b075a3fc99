package io.kestrel.testkit.report;

import io.kestrel.testkit.profile.MachineProfile;
import java.util.ArrayList;
import java.util.List;

/** Finds the signs that the measurement, and not the network, limited a run. */
public final class HarnessLimits {
  /** A twentieth of the latency that the default topology should have. */
  private static final double MAX_LATENESS_MILLIS = 20;

  /** More saturated seconds than this decide a p99. */
  private static final double MAX_SATURATED_PERCENT = 2;

  /** The names of the SDK's threads and of those that call it start with these. */
  private static final List<String> LOAD_THREAD_PREFIXES = List.of("kestrel-client", "load-");

  private HarnessLimits() {}

  /** Returns one clause for each sign, or none. */
  public static List<String> findLimits(
      Report.Lateness submissionLag,
      Report.Lateness sdkLag,
      Report.Lateness linkDelayError,
      boolean isOutOfFiles,
      List<MachineProfile> machines) {
    List<String> limits = new ArrayList<>();
    checkLateness(submissionLag, "submissions were issued", limits);
    checkLateness(sdkLag, "the SDK's threads ran", limits);
    checkLateness(
        linkDelayError, "emulated links, which stop with a paused replica, delivered", limits);
    List<String> saturatedProcesses =
        machines.stream()
            .flatMap(machine -> machine.processes().stream())
            .filter(HarnessLimits::hasSaturatedLoadThread)
            .map(MachineProfile.ProcessProfile::name)
            .toList();
    if (!saturatedProcesses.isEmpty()) {
      limits.add("a thread of the banks had no idle time in processes=" + saturatedProcesses);
    }
    if (isOutOfFiles) {
      limits.add("a bank process reached its limit of open files");
    }
    return limits;
  }

  private static void checkLateness(Report.Lateness lateness, String subject, List<String> limits) {
    if (lateness.p99Ms() > MAX_LATENESS_MILLIS) {
      limits.add("%s %d ms late at p99".formatted(subject, Math.round(lateness.p99Ms())));
    }
  }

  private static boolean hasSaturatedLoadThread(MachineProfile.ProcessProfile process) {
    return process.threads().entrySet().stream()
        .filter(group -> LOAD_THREAD_PREFIXES.stream().anyMatch(group.getKey()::startsWith))
        .anyMatch(group -> group.getValue().saturatedPercent() > MAX_SATURATED_PERCENT);
  }
}
