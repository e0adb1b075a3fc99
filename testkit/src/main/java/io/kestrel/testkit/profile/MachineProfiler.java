package io.kestrel.testkit.profile;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** Samples this machine and the threads of some processes once a second. */
public final class MachineProfiler {
  /** A process to sample. A name keeps its profile of the process that was sampled longest. */
  public record Target(String name, MachineProfile.Role role, long processId) {}

  private final String host;
  private final ProcFiles files;
  private final BitSet cores;
  private final Map<Target, ProcessSamples> samplesByTarget = new LinkedHashMap<>();
  private final List<TimedCounters> machineSamples = new ArrayList<>();

  /** Creates a profiler of the cores on which this process may run now. */
  public MachineProfiler(String host) throws IOException {
    this(host, new ProcFiles(Path.of("/proc")));
  }

  MachineProfiler(String host, ProcFiles files) throws IOException {
    this.host = host;
    this.files = files;
    cores = files.isSupported() ? files.readAllowedCores() : new BitSet();
  }

  /** Blocks for {@code duration}. Returns no profile on a system other than Linux. */
  public Optional<MachineProfile> profileMachine(Duration duration, Supplier<List<Target>> targets)
      throws IOException, InterruptedException {
    if (cores.isEmpty()) {
      return Optional.empty();
    }
    long startNanos = System.nanoTime();
    long intervalCount = Math.max(1, duration.toSeconds());
    for (long index = 0; index <= intervalCount; index++) {
      Thread.sleep(
          duration
              .multipliedBy(index)
              .dividedBy(intervalCount)
              .minusNanos(System.nanoTime() - startNanos));
      takeSample(targets.get(), () -> (System.nanoTime() - startNanos) / 1e9);
    }
    return Optional.of(buildProfile());
  }

  void takeSample(List<Target> targets, DoubleSupplier clockSeconds) throws IOException {
    machineSamples.add(new TimedCounters(clockSeconds.getAsDouble(), files.readMachine(cores)));
    for (Target target : targets) {
      samplesByTarget
          .computeIfAbsent(target, _ -> new ProcessSamples())
          .addSample(clockSeconds.getAsDouble(), files.readThreads(target.processId));
    }
  }

  MachineProfile buildProfile() {
    ProcFiles.MachineCounters start = machineSamples.getFirst().counters;
    ProcFiles.MachineCounters end = machineSamples.getLast().counters;
    double seconds = machineSamples.getLast().timeSeconds - machineSamples.getFirst().timeSeconds;
    double coreSeconds = seconds * cores.cardinality();
    return new MachineProfile(
        host,
        cores.cardinality(),
        100 * (end.busySeconds() - start.busySeconds()) / coreSeconds,
        100 * (end.stealSeconds() - start.stealSeconds()) / coreSeconds,
        start.diskWaitSeconds() == null || end.diskWaitSeconds() == null
            ? null
            : 100 * (end.diskWaitSeconds() - start.diskWaitSeconds()) / seconds,
        (end.sentBytes() - start.sentBytes()) / 1e6 / seconds,
        listProcesses());
  }

  private List<MachineProfile.ProcessProfile> listProcesses() {
    Map<String, MachineProfile.ProcessProfile> processesByName = new TreeMap<>();
    samplesByTarget.entrySet().stream()
        .filter(entry -> entry.getValue().getElapsedSeconds() > 0)
        .sorted(Comparator.comparingDouble(entry -> entry.getValue().getElapsedSeconds()))
        .forEachOrdered(
            entry -> {
              Target target = entry.getKey();
              processesByName.put(
                  target.name,
                  new MachineProfile.ProcessProfile(
                      target.name, target.role, entry.getValue().summarizeGroups()));
            });
    return List.copyOf(processesByName.values());
  }

  private record TimedCounters(double timeSeconds, ProcFiles.MachineCounters counters) {}
}
