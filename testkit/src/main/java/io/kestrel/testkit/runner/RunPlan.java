package io.kestrel.testkit.runner;

import io.kestrel.support.InputException;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.load.BankPlan;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.traffic.TrafficPlanner;
import io.kestrel.testkit.workload.Workload;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** What follows from a workload and the replicas' addresses alone, the same on every machine. */
record RunPlan(
    Workload workload, NetworkPlan network, TrafficPlanner traffic, List<EventExecution> events) {

  /** The rest of the heap is for the SDK and for computing the statistics. */
  private static final double MAX_HEAP_SHARE_FOR_TABLES = 0.8;

  private static final int MAX_ROW_COUNT = 1_000_000_000;
  private static final Duration BASE_CONNECT_LEAD = Duration.ofSeconds(10);

  /** A TLS handshake and a login. */
  private static final Duration CONNECT_TIME_PER_SOCKET = Duration.ofMillis(1);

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
    network.selectAcceptors(workload.topology().acceptors());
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

  BankPlan createBankPlan() {
    return new BankPlan(workload, traffic, network.getGenesis(), network.getKeys());
  }

  /** Returns the sockets of those of {@code bankIds} that have a connection of their own. */
  long countBankSockets(BitSet bankIds) {
    int[] replicaCounts =
        network.getRegions().stream()
            .mapToInt(region -> network.getReplicas(region).size())
            .toArray();
    return workload.traffic().connectionPerBank()
        ? bankIds.stream()
            .mapToLong(id -> replicaCounts[traffic.getBanks().getHomeRegionIndex(id)])
            .sum()
        : 0;
  }

  /**
   * Returns how long before the warm-up of a split run the banks are funded, and start to connect.
   * It suffices for a machine that runs all banks of the largest region.
   */
  Duration computeConnectLead() {
    long maxSocketCount =
        listRegionsWithBanks().stream()
            .mapToLong(region -> countBankSockets(traffic.getBanks().getBankIds(region)))
            .max()
            .orElse(0);
    return BASE_CONNECT_LEAD.plus(CONNECT_TIME_PER_SOCKET.multipliedBy(maxSocketCount));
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
