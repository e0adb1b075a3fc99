package io.kestrel.testkit.report;

import static io.kestrel.testkit.report.SpreadTable.formatFigure;
import static java.util.Objects.requireNonNull;

import io.kestrel.core.runtime.TimedStep;
import io.kestrel.testkit.history.ReplicaRecord;
import io.kestrel.testkit.profile.MachineProfile;
import io.kestrel.testkit.profile.MachineProfile.ProcessProfile;
import io.kestrel.testkit.profile.MachineProfile.ThreadGroupProfile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of where a run's time went. Row 0 of a table is its header. */
public final class TimeTables {
  /** A group of threads gets rows if it uses this much of a core in some process. */
  private static final double MIN_GROUP_CORES = 0.05;

  private static final int MAX_GROUP_COUNT = 8;
  private static final int MAX_SLOW_REPLICA_COUNT = 5;

  private final List<MachineProfile> machines;
  private final Map<String, Map<String, Double>> stagesByReplica = new LinkedHashMap<>();

  TimeTables(List<MachineProfile> machines, List<Report.Replica> replicas) {
    this.machines = machines;
    replicas.forEach(replica -> stagesByReplica.put(replica.id(), replica.stagesMs()));
  }

  /** Returns the tables of one machine of a split run as text. */
  public static String formatHost(List<MachineProfile> machines, List<ReplicaRecord> replicas) {
    return ReportTables.formatTables(
        new TimeTables(machines, replicas.stream().map(ReportBuilder::convertReplica).toList())
            .listTables());
  }

  List<List<List<String>>> listTables() {
    return Stream.of(
            listStageRows(),
            listProcessRows(MachineProfile.Role.REPLICA, "replicas"),
            listProcessRows(MachineProfile.Role.BANKS, "bank processes"),
            listSlowReplicaRows())
        .filter(rows -> rows.size() > 1)
        .toList();
  }

  private List<List<String>> listStageRows() {
    SpreadTable table = new SpreadTable("stage at each replica, mean ms");
    for (TimedStep stage : TimedStep.values()) {
      table.addRow(
          stage.getLabel(),
          stagesByReplica.entrySet(),
          Map.Entry::getKey,
          replica -> replica.getValue().get(stage.getLabel()));
    }
    return table.getRows();
  }

  private List<List<String>> listProcessRows(MachineProfile.Role role, String noun) {
    List<MachineProfile> hosts = machines.stream().filter(host -> host.hasProcess(role)).toList();
    List<ProcessProfile> processes =
        hosts.stream()
            .flatMap(host -> host.processes().stream())
            .filter(process -> process.role() == role)
            .toList();
    SpreadTable table =
        new SpreadTable("%s: %d, machines: %d".formatted(noun, processes.size(), hosts.size()));
    table.addRow("machine busy, %", hosts, MachineProfile::host, MachineProfile::busyPercent);
    table.addRow("steal, %", hosts, MachineProfile::host, MachineProfile::stealPercent);
    table.addRow("disk wait, %", hosts, MachineProfile::host, MachineProfile::diskWaitPercent);
    table.addRow("sent, MB/s", hosts, MachineProfile::host, MachineProfile::sentMbPerS);
    table.addRow("process, cores", processes, ProcessProfile::name, ProcessProfile::sumCores);
    for (String group : listBusiestGroups(processes)) {
      BiConsumer<String, ToDoubleFunction<ThreadGroupProfile>> addRow =
          (label, figure) ->
              table.addRow(
                  label,
                  processes,
                  ProcessProfile::name,
                  process -> {
                    ThreadGroupProfile threads = process.threads().get(group);
                    return threads == null ? null : figure.applyAsDouble(threads);
                  });
      addRow.accept("threads '" + group + "', cores", ThreadGroupProfile::cores);
      addRow.accept("  the busiest runs, %", ThreadGroupProfile::runningPercent);
      addRow.accept("  in the kernel, %", ThreadGroupProfile::kernelPercent);
      addRow.accept("  waits for a core, %", ThreadGroupProfile::queuedPercent);
    }
    return table.getRows();
  }

  /**
   * Returns the names of the groups of threads, those with most CPU time in all processes first.
   */
  private static List<String> listBusiestGroups(List<ProcessProfile> processes) {
    Map<String, DoubleSummaryStatistics> coresByGroup =
        processes.stream()
            .flatMap(process -> process.threads().entrySet().stream())
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.summarizingDouble(group -> group.getValue().cores())));
    return coresByGroup.entrySet().stream()
        .filter(group -> group.getValue().getMax() >= MIN_GROUP_CORES)
        .sorted(Comparator.comparingDouble(group -> -group.getValue().getSum()))
        .limit(MAX_GROUP_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Shows why the last tenth is last: a slow machine, a slow disk, more work, or none of those. */
  private List<List<String>> listSlowReplicaRows() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "slowest certification",
            "ms",
            "machine busy %",
            "steal %",
            "disk wait %",
            "cores",
            "busiest thread",
            "runs %",
            "waits %"));
    Map<String, Double> millisByReplica = new HashMap<>();
    stagesByReplica.forEach(
        (id, stages) ->
            millisByReplica.put(id, stages.getOrDefault(TimedStep.CERTIFICATION.getLabel(), 0.0)));
    machines.stream()
        .flatMap(host -> host.processes().stream().map(process -> Map.entry(host, process)))
        .filter(entry -> millisByReplica.getOrDefault(entry.getValue().name(), 0.0) > 0)
        .sorted(
            Comparator.comparingDouble(
                entry -> -requireNonNull(millisByReplica.get(entry.getValue().name()))))
        .limit(Math.min(MAX_SLOW_REPLICA_COUNT, Math.ceilDiv(stagesByReplica.size(), 10)))
        .forEachOrdered(
            entry ->
                rows.add(
                    describeReplica(
                        entry.getKey(),
                        entry.getValue(),
                        millisByReplica.get(entry.getValue().name()))));
    return rows;
  }

  private static List<String> describeReplica(
      MachineProfile host, ProcessProfile process, @Nullable Double millis) {
    Map.Entry<String, ThreadGroupProfile> busiest =
        Collections.max(
            process.threads().entrySet(),
            Comparator.comparingDouble(group -> group.getValue().runningPercent()));
    return List.of(
        process.name(),
        formatFigure(millis),
        formatFigure(host.busyPercent()),
        formatFigure(host.stealPercent()),
        formatFigure(host.diskWaitPercent()),
        formatFigure(process.sumCores()),
        busiest.getKey(),
        formatFigure(busiest.getValue().runningPercent()),
        formatFigure(busiest.getValue().queuedPercent()));
  }
}
