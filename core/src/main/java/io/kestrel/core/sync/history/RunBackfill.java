package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Workers;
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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns remote ID runs into local ones, by fetching their partitions. It serves the runs that this
 * replica must store and cannot build, since their entries are archived. Used on the replica
 * thread.
 */
public final class RunBackfill {
  private static final int MAX_IN_FLIGHT_COUNT = 8;

  private final ReplicaStorage storage;
  private final Ledger ledger;
  private final HistoryIndexer indexer;
  private final BackfillSources sources;
  private final PeerSelector peers;
  private final Workers workers;

  /** The run that is being fetched. */
  private @Nullable RunManifest manifest;

  private final Deque<Integer> unrequestedPartitions = new ArrayDeque<>();
  private int inFlightCount;

  public RunBackfill(
      ReplicaStorage storage,
      Ledger ledger,
      HistoryIndexer indexer,
      BackfillSources sources,
      PeerSelector peers,
      Workers workers) {
    this.storage = storage;
    this.ledger = ledger;
    this.indexer = indexer;
    this.sources = sources;
    this.peers = peers;
    this.workers = workers;
  }

  public void requestPartitions() {
    if (manifest == null) {
      selectRun();
    }
    RunManifest current = manifest;
    if (current == null) {
      return;
    }
    // Peers delete a run soon after its merge is certified.
    if (!ledger.getCertifiedRuns().runs().contains(current.getRun())) {
      finishRun(() -> storage.idIndex().discardPartitions(current));
    } else if (unrequestedPartitions.isEmpty()) {
      finishRun(() -> storage.idIndex().addFetchedRun(current));
    } else {
      sendRequests(current);
    }
  }

  private void selectRun() {
    RangeSet unstored = indexer.computeUnstoredPositions();
    if (unstored.isEmpty()) {
      return;
    }
    manifest =
        ledger.getCertifiedRuns().runs().stream()
            .filter(run -> isNeeded(run, unstored))
            .flatMap(run -> Stream.ofNullable(storage.idIndex().findManifest(run)))
            .findFirst()
            .orElse(null);
    if (manifest != null) {
      IntStream.range(0, manifest.getHeader().getPartitionCount())
          .forEach(unrequestedPartitions::add);
    }
  }

  private boolean isNeeded(IdRun run, RangeSet unstored) {
    return indexer.lacksEntries(run, unstored);
  }

  private void sendRequests(RunManifest current) {
    while (!unrequestedPartitions.isEmpty() && inFlightCount < MAX_IN_FLIGHT_COUNT) {
      PublicKey peer = sources.selectPeer(peers);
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
