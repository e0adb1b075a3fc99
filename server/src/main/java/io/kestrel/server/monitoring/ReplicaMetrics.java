package io.kestrel.server.monitoring;

import io.kestrel.core.archive.ArchiveStatus;
import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.execution.sync.SyncStatus;
import io.kestrel.core.health.HealthStatus;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.core.replica.ReplicaStatus.ChainStatus;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers.Pool;
import io.kestrel.core.stage.AdmissionStatus;
import io.kestrel.core.stage.StageId;
import io.kestrel.ledger.MemberRole;
import io.kestrel.server.api.ApiEndpoint;
import io.kestrel.server.runtime.SoftwareVersion;
import io.kestrel.server.runtime.StageThreads;
import io.kestrel.server.runtime.WorkerPools;
import io.kestrel.server.transport.DatagramStatistics;
import io.kestrel.server.transport.NettyNetwork;
import io.kestrel.support.MetricsPage;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Computes the metrics when they are scraped, so that an unmonitored replica pays nothing. */
public final class ReplicaMetrics {
  private static final double MILLIS_PER_SECOND = 1_000;

  private final EventLog log;
  private final StageThreads threads;
  private final NettyNetwork network;
  private final WorkerPools workers;
  private final ApiEndpoint api;
  private final Path dataDirectory;

  public ReplicaMetrics(
      EventLog log,
      StageThreads threads,
      NettyNetwork network,
      WorkerPools workers,
      ApiEndpoint api,
      Path dataDirectory) {
    this.log = log;
    this.threads = threads;
    this.network = network;
    this.workers = workers;
    this.api = api;
    this.dataDirectory = dataDirectory;
  }

  /** Returns the total time of garbage collection. */
  public static long getCollectorNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }

  String format(ReplicaStatus status) {
    MetricsPage page = new MetricsPage();
    addLedgerMetrics(page, status);
    if (status.ordering() != null) {
      addOrderingMetrics(page, status.ordering(), status.health());
    }
    addAdmissionMetrics(page, status.admission());
    addSyncMetrics(page, status.sync());
    addDivergenceMetrics(page, status.divergence());
    HealthMetrics.addMetrics(page, status.health());
    // Voters report only to members, so any other replica would take them all for silent.
    if (status.ordering() != null && status.membership().role() != null) {
      HealthMetrics.addVoterMetrics(page, status.ordering(), status.health());
      RotationMetrics.addMetrics(page, status.membership());
    }
    Map<String, Long> queueDepths = new TreeMap<>(status.queueDepths());
    queueDepths.put("replica_thread", threads.getThread(StageId.ORDERING).countQueuedEvents());
    page.addValues("kestrel_queue_depth", "The items that wait in a queue.", "queue", queueDepths);
    addConnectionMetrics(page);
    addProcessMetrics(page);
    addStageMetrics(page);
    page.addValues("kestrel_events_total", "Events and rejected inputs.", "event", log.getCounts());
    return page.formatText();
  }

  private static void addAdmissionMetrics(MetricsPage page, AdmissionStatus status) {
    page.addValue(
        "kestrel_settled_per_second",
        "The transfers of this replica's clients that executed in the last second.",
        status.settledPerSecond());
    page.addValues(
        "kestrel_admission_headroom_ratio",
        "The unused part of the fuller admission window.",
        "limited_by",
        Map.of(status.limitedBy(), 1 - status.utilization()));
    page.addValue(
        "kestrel_throttled_banks",
        "The banks that have used up their share here.",
        status.throttledBankCount());
  }

  private static void addLedgerMetrics(MetricsPage page, ReplicaStatus status) {
    page.addValue("kestrel_cluster_id", "The ID of this replica's cluster.", status.clusterId());
    page.addFlag(
        "kestrel_serving",
        "Whether this replica accepts writes and votes.",
        status.findServingProblem() == null);
    page.addFlag(
        "kestrel_ready",
        "Whether it also holds the history, which would survive the loss of another voter.",
        status.findReadinessProblem() == null);
    page.addFlag(
        "kestrel_is_voter",
        "Whether this replica's ledger lists it as a voter of an active region.",
        status.ordering() != null && status.membership().role() == MemberRole.VOTER);
    page.addValue(
        "kestrel_ledger_entries", "The size of the executed ledger.", status.ledgerSize());
    page.addValue(
        "kestrel_network_epoch", "The number of regions added or retired.", status.networkEpoch());
    page.addValue(
        "kestrel_coordinator_cluster_id",
        "The cluster that makes the cuts.",
        status.coordinatorClusterId());
    page.addValue(
        "kestrel_unordered_seconds",
        "How long this cluster's oldest unordered batch has waited.",
        status.unorderedMillis() / MILLIS_PER_SECOND);
    page.addHistogram(
        "kestrel_commit_latency_seconds",
        "The time from a request's arrival at this replica to its execution.",
        status.commitLatency());
    page.addValues(
        "kestrel_chain_height",
        "The newest batch held.",
        "cluster_id",
        mapChains(status, ChainStatus::height));
    page.addValues(
        "kestrel_chain_executed_height",
        "The newest batch executed.",
        "cluster_id",
        mapChains(status, ChainStatus::executedHeight));
    page.addValue(
        "kestrel_equivocators",
        "The members against which this replica holds evidence.",
        status.equivocators().size());
    page.addValue(
        "kestrel_registered_epoch_keys",
        "This replica's keys for future epochs.",
        status.membership().registeredKeyCount());
  }

  private static void addOrderingMetrics(
      MetricsPage page, OrderingStatus ordering, HealthStatus health) {
    page.addValue("kestrel_epoch", "This cluster's epoch.", ordering.epoch());
    page.addValue(
        "kestrel_view", "The view, which rises with each change of leader.", ordering.view());
    page.addValue(
        "kestrel_term", "The term, which rises with each change of coordinator.", ordering.term());
    page.addFlag("kestrel_leader", "Whether this replica leads its cluster.", ordering.leading());
    page.addFlag("kestrel_voting", "Whether this replica votes.", health.diagnosis().voting());
  }

  private static void addSyncMetrics(MetricsPage page, SyncStatus sync) {
    page.addFlag(
        "kestrel_history_complete",
        "Whether this replica holds all history.",
        sync.historyComplete());
    page.addValue(
        "kestrel_missing_entries", "The entries left to fetch.", sync.missingEntryCount());
    page.addValue(
        "kestrel_unindexed_entries", "The entries left to index.", sync.unindexedEntryCount());
    page.addValue(
        "kestrel_unverified_entries",
        "The entries of this disk that must be read back before a retired region is released.",
        sync.unverifiedEntryCount());
    page.addFlag(
        "kestrel_ids_known", "Whether this replica can check every ID.", sync.knowsAllIds());
    page.addValue("kestrel_backfilled_bytes_total", "The history fetched.", sync.backfilledBytes());
    page.addValue("kestrel_snapshot_sequence", "The newest snapshot.", sync.snapshotSequence());
    ArchiveStatus archive = sync.archive();
    page.addFlag(
        "kestrel_archive_unusable",
        "Whether this replica cannot use its region's archive.",
        !archive.problem().isEmpty());
    page.addValue(
        "kestrel_archive_held_entries",
        "The prefix that the region is certified to hold.",
        archive.heldSize());
    page.addValue(
        "kestrel_retention_floor",
        "The first position that this replica stores.",
        archive.retentionFloor());
    page.addValue(
        "kestrel_archive_overdue_entries",
        "The entries that are stored beyond the retention.",
        archive.overdueEntryCount());
    page.addValue(
        "kestrel_archive_refill_entries",
        "The dropped entries that the region has yet to hold again.",
        archive.refillEntryCount());
    page.addValue(
        "kestrel_archive_damaged_ranges",
        "The archived ranges that await repair.",
        archive.damagedRangeCount());
    page.addValue(
        "kestrel_archive_unverified_entries",
        "The dropped entries that must be read back before a disk is released.",
        archive.unverifiedEntryCount());
  }

  private void addDivergenceMetrics(MetricsPage page, DivergenceStatus divergence) {
    page.addFlag(
        "kestrel_state_disputed",
        "Whether f + 1 voters have signed a state other than this replica's.",
        divergence != DivergenceStatus.NONE);
    page.addValue(
        "kestrel_state_repairs_total",
        "The re-executions, and the adoptions of the peers' state.",
        log.getCounts().getOrDefault("state_repair_started", 0L)
            + log.getCounts().getOrDefault("stored_entries_diverged", 0L));
  }

  private void addConnectionMetrics(MetricsPage page) {
    page.addValue(
        "kestrel_connected_peers",
        "The peers with an ordering connection.",
        network.getConnectedPeerCount());
    page.addValue(
        "kestrel_peer_queued_bytes", "The size of all send queues.", network.getQueuedBytes());
    page.addValues(
        "kestrel_peer_sent_bytes_total",
        "The messages queued for peers.",
        "topic",
        mapConstants(Topic.values(), network::getSentBytes));
    page.addValues(
        "kestrel_peer_received_bytes_total",
        "The messages received from peers.",
        "topic",
        mapConstants(Topic.values(), network::getReceivedBytes));
    page.addValue(
        "kestrel_api_connections", "The open client connections.", api.getConnectionCount());
    page.addValue(
        "kestrel_api_buffer_bytes", "The network buffers of all clients.", api.getBufferBytes());
    addDatagramMetrics(page);
  }

  private void addDatagramMetrics(MetricsPage page) {
    DatagramStatistics statistics = network.getDatagramStatistics();
    page.addValue(
        "kestrel_datagram_peers",
        "The peers in other regions that datagrams reach.",
        statistics.datagramPeerCount());
    page.addValue(
        "kestrel_datagram_fallback_peers",
        "The peers in other regions that get live messages over TCP instead.",
        statistics.fallbackPeerCount());
    page.addValue(
        "kestrel_datagram_sent_bytes_total",
        "The sent datagrams, with parity and IP headers.",
        network.getSentDatagramBytes());
    page.addValues(
        "kestrel_datagram_round_trip_seconds",
        "The smoothed round trip to a peer in another region.",
        "peer",
        statistics.roundTripSecondsByAddress());
    page.addValues(
        "kestrel_datagram_loss_ratio",
        "The share of recent datagrams to a peer that were lost.",
        "peer",
        statistics.lossRateByAddress());
  }

  private void addStageMetrics(MetricsPage page) {
    Map<String, Long> counts = new LinkedHashMap<>();
    Map<String, Double> seconds = new LinkedHashMap<>();
    log.getDurations()
        .forEach(
            (stage, total) -> {
              counts.put(stage, total.count());
              seconds.put(stage, total.sumNanos() / 1e9);
            });
    page.addValues("kestrel_stage_samples_total", "The timed runs of a stage.", "stage", counts);
    page.addValues("kestrel_stage_seconds_total", "The time of those runs.", "stage", seconds);
  }

  private void addProcessMetrics(MetricsPage page) {
    page.addValues(
        "kestrel_build_info",
        "The version of the software.",
        "version",
        Map.of(SoftwareVersion.getVersion(), 1));
    page.addValues(
        "kestrel_worker_queued_tasks",
        "The tasks that wait for a worker thread.",
        "pool",
        mapConstants(Pool.values(), workers::getQueueLength));
    page.addValue(
        "kestrel_disk_free_bytes",
        "The usable space on the data directory's file system.",
        dataDirectory.toFile().getUsableSpace());
    page.addValue(
        "kestrel_heap_used_bytes",
        "The Java heap in use.",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    page.addValue(
        "kestrel_gc_seconds_total",
        "The time spent in garbage collection.",
        getCollectorNanos() / 1e9);
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    page.addValue(
        "process_cpu_seconds_total",
        "The CPU time of the process.",
        cpuTime.toMillis() / MILLIS_PER_SECOND);
  }

  private static Map<String, Long> mapChains(
      ReplicaStatus status, ToLongFunction<ChainStatus> getValue) {
    Map<String, Long> samples = new LinkedHashMap<>();
    for (ChainStatus chain : status.chains()) {
      samples.put(Integer.toString(chain.clusterId()), getValue.applyAsLong(chain));
    }
    return samples;
  }

  private static <E extends Enum<E>> Map<String, Long> mapConstants(
      E[] constants, ToLongFunction<E> getValue) {
    Map<String, Long> samples = new LinkedHashMap<>();
    for (E constant : constants) {
      samples.put(constant.name().toLowerCase(Locale.ROOT), getValue.applyAsLong(constant));
    }
    return samples;
  }
}
