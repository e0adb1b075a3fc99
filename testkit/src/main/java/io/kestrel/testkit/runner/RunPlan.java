package io.kestrel.testkit.runner;

import io.kestrel.support.InputException;
import io.kestrel.support.OpenFileLimit;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.traffic.TrafficPlanner;
import io.kestrel.testkit.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;

/** What follows from a workload and the replicas' addresses alone, the same on every machine. */
record RunPlan(
    Workload workload, NetworkPlan network, TrafficPlanner traffic, List<EventExecution> events) {

  /** The rest of the heap is for the SDK and for computing the statistics. */
  private static final double MAX_HEAP_SHARE_FOR_TABLES = 0.8;

  private static final int MAX_ROW_COUNT = 1_000_000_000;
  private static final int RESERVED_FILE_COUNT = 500;

  static RunPlan create(
      Workload workload, String engineName, NetworkPlan.AddressAllocator addressAllocator) {
    return create(workload, workload.seed(), engineName, addressAllocator);
  }

  /** {@code keySeed} determines the keys, and so the network ID, but no traffic and no target. */
  static RunPlan create(
      Workload workload,
      long keySeed,
      String engineName,
      NetworkPlan.AddressAllocator addressAllocator) {
    NetworkPlan network =
        new NetworkPlan(workload.topology().replicaCounts(), keySeed, engineName, addressAllocator);
    network.setTuningTable(workload.tuningTable());
    List<EventExecution> events = EventExecution.planEvents(workload, network);
    return new RunPlan(workload, network, new TrafficPlanner(workload), events);
  }

  /** Returns the indexes of the regions that have banks. */
  List<Integer> listRegionsWithBanks() {
    return IntStream.range(0, traffic.getBanks().getRegionCount())
        .filter(region -> traffic.getBanks().getBankCount(region) > 0)
        .boxed()
        .toList();
  }

  /** Returns the events that concern a machine: all for the operator's, else its replicas'. */
  List<EventExecution> listEvents(HostRole role) {
    return events.stream()
        .filter(
            execution -> {
              String region = execution.getEvent().findRegion();
              return role.actsAsOperator()
                  || region == null
                  || network.getReplicas(region).stream().anyMatch(role.runsReplica());
            })
        .toList();
  }

  /** Refuses a run whose banks on this machine would need more sockets than it can open. */
  void requireEnoughOpenFiles(HostRole role) {
    long fileCount = RESERVED_FILE_COUNT;
    for (int region : listRegionsWithBanks()) {
      String name = network.getRegions().get(region);
      if (role.runsBanks().test(name)) {
        fileCount +=
            (long) traffic.getBanks().getBankCount(region) * network.getReplicas(name).size();
      }
    }
    long maxFileCount = OpenFileLimit.readMaxFileCount();
    if (workload.traffic().connectionPerBank() && fileCount > maxFileCount) {
      throw new InputException(
          "connection_per_bank needs %d open files, but the limit is %d; lower population.banks, or raise 'ulimit -Hn'"
              .formatted(fileCount, maxFileCount));
    }
  }

  /** Refuses a run whose whole record would not fit this JVM, before it takes any time. */
  void requireEnoughHeap() {
    double submissionCount = traffic.estimateSubmissionCount();
    double entryCount = submissionCount + workload.topology().preloadedEntryCount();
    double requiredBytes =
        (submissionCount * SubmissionTable.BYTES_PER_ROW + entryCount * LedgerTable.BYTES_PER_ROW)
            / MAX_HEAP_SHARE_FOR_TABLES;
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (requiredBytes > heapBytes || entryCount > MAX_ROW_COUNT) {
      throw new InputException(
          ("the run has about %.0f entries (at most %d) and needs %.0f MiB of heap, but has %d MiB;"
                  + " lower traffic.rate or duration_s, or raise -Xmx in KESTREL_JAVA_OPTIONS")
              .formatted(entryCount, MAX_ROW_COUNT, requiredBytes / (1 << 20), heapBytes >> 20));
    }
  }
}
