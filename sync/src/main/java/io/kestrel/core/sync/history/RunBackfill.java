package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.sync.index.HistoryIndexer;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.PeerSelector;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns remote ID runs into local ones, by fetching their partitions. That costs less than building
 * them, and is the only way if their entries are archived. Used on the execution stage.
 */
public final class RunBackfill {
  private static final int MAX_IN_FLIGHT_COUNT = 8;

  /** Without a partition for this long, the runs are built from their entries. */
  private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ReplicaStorage storage;
  private final Ledger ledger;
  private final HistoryIndexer indexer;
  private final BackfillSources sources;
  private final PeerSelector peers;
  private final Workers workers;
  private final Scheduler scheduler;

  /** The run that is being fetched. */
  private @Nullable RunManifest manifest;

  private final Deque<Integer> unrequestedPartitions = new ArrayDeque<>();

  /** The partitions that may be intact in this replica's damaged copy of the run. */
  private final Deque<Integer> uncopiedPartitions = new ArrayDeque<>();

  private int inFlightCount;
  private long progressNanos;

  public RunBackfill(
      ReplicaStorage storage,
      Ledger ledger,
      HistoryIndexer indexer,
      BackfillSources sources,
      PeerSelector peers,
      Environment environment) {
    this.storage = storage;
    this.ledger = ledger;
    this.indexer = indexer;
    this.sources = sources;
    this.peers = peers;
    this.workers = environment.workers();
    this.scheduler = environment.scheduler();
  }

  /** Sends requests, and returns the positions whose runs need not be built. */
  public RangeSet requestPartitions() {
    List<RunManifest> neededRuns = listNeededRuns();
    if (manifest == null && !neededRuns.isEmpty()) {
      manifest = neededRuns.getFirst();
      progressNanos = scheduler.getMonotonicNanos();
      Deque<Integer> partitions =
          storage.idIndex().listDamagedRanges().contains(manifest.getHeader().range())
              ? uncopiedPartitions
              : unrequestedPartitions;
      IntStream.range(0, manifest.getHeader().getPartitionCount()).forEach(partitions::add);
    }
    if (manifest != null) {
      continueRun(manifest, neededRuns);
    }
    RangeSet positions = new RangeSet();
    if (scheduler.getMonotonicNanos() - progressNanos < PROGRESS_TIMEOUT_NANOS) {
      neededRuns.forEach(needed -> positions.add(needed.getHeader().range()));
    }
    return positions;
  }

  private void continueRun(RunManifest current, List<RunManifest> neededRuns) {
    // Peers delete a run soon after its merge is certified.
    if (neededRuns.stream().map(RunManifest::getRun).noneMatch(current.getRun()::equals)) {
      finishRun(() -> storage.idIndex().discardPartitions(current));
    } else if (!uncopiedPartitions.isEmpty()) {
      copyNextPartition(current);
    } else if (unrequestedPartitions.isEmpty()) {
      finishRun(() -> storage.idIndex().addFetchedRun(current));
    } else if (!indexer.areAllBanksComplete() && sources.isReceivingEntriesOrFilters()) {
      // Writes wait for those, and all share the backfill's rate.
      progressNanos = scheduler.getMonotonicNanos();
    } else {
      sendRequests(current);
    }
  }

  private List<RunManifest> listNeededRuns() {
    RangeSet unstored = indexer.computeUnstoredPositions();
    return unstored.isEmpty()
        ? List.of()
        : ledger.getCertifiedRuns().runs().stream()
            .filter(run -> indexer.lacksEntries(run, unstored) || isMostlyUnstored(run, unstored))
            .flatMap(run -> Stream.ofNullable(storage.idIndex().findReadableManifest(run)))
            .toList();
  }

  private static boolean isMostlyUnstored(IdRun run, RangeSet unstored) {
    return 2 * new RangeSet(PositionRange.fromRun(run)).computeDifference(unstored).countPositions()
        < run.end() - run.start();
  }

  private void copyNextPartition(RunManifest current) {
    if (inFlightCount > 0) {
      return;
    }
    int partition = uncopiedPartitions.remove();
    inFlightCount++;
    workers.submit(
        Workers.Pool.MAINTENANCE,
        () -> {
          byte[] bytes = storage.idIndex().readPartition(current.getRun(), partition);
          if (bytes != null) {
            storage.idIndex().writePartition(current, partition, bytes);
          }
          return bytes != null;
        },
        isCopied -> {
          inFlightCount--;
          progressNanos = scheduler.getMonotonicNanos();
          if (!isCopied) {
            unrequestedPartitions.add(partition);
          }
          requestPartitions();
        });
  }

  private void sendRequests(RunManifest current) {
    // A run that can be built here does not cross the wide-area links.
    boolean isBuildable = current.getRun().start() >= storage.entries().getRetentionFloor();

    while (!unrequestedPartitions.isEmpty() && inFlightCount < MAX_IN_FLIGHT_COUNT) {
      PublicKey peer = isBuildable ? sources.selectLocalPeer(peers) : sources.selectPeer(peers);
      if (peer == null) {
        return;
      }
      int partition = unrequestedPartitions.remove();
      inFlightCount++;
      sources.sendRequest(
          peers,
          peer,
          1,
          new SyncRequest.GetRunPartition(current.getRun(), partition),
          response -> {
            byte[] bytes = response.requireType(SyncResponse.RunPartition.class).bytes();
            current.verifyPartition(partition, bytes);
            storage.idIndex().writePartition(current, partition, bytes);
            return partition;
          },
          outcome -> {
            inFlightCount--;
            if (outcome instanceof RequestOutcome.Failed) {
              unrequestedPartitions.add(partition);
            } else {
              progressNanos = scheduler.getMonotonicNanos();
            }
          });
    }
  }

  /** Runs {@code lastStep} once no request or step uses the file. */
  private void finishRun(Runnable lastStep) {
    if (inFlightCount > 0) {
      return;
    }
    inFlightCount++;
    unrequestedPartitions.clear();
    uncopiedPartitions.clear();
    workers.submit(
        Workers.Pool.MAINTENANCE,
        () -> {
          lastStep.run();
          return true;
        },
        _ -> {
          inFlightCount--;
          manifest = null;
          requestPartitions();
        });
  }
}
