package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the manifests and filters of the certified ID runs that cover a gap of the index. Each
 * response is verified against the hash in this replica's own ledger. Used on the execution stage.
 */
public final class FilterBackfill {
  private static final int MAX_IN_FLIGHT_COUNT = 8;

  /** A run's filters are as large as the entries of about this part of its range. */
  private static final int MIN_GAP_DIVISOR = 64;

  private static final class Download {
    final IdRun run;

    /** The requests that are not in flight, and have no verified response. */
    final Deque<SyncRequest> requests = new ArrayDeque<>();

    @Nullable RunManifest manifest;
    int inFlightCount;

    Download(IdRun run) {
      this.run = run;
      requests.add(new SyncRequest.GetRunManifest(run));
    }
  }

  private final IdStore store;
  private final Ledger ledger;
  private final HistoryIndexer indexer;
  private final BackfillSources sources;
  private final PeerSelector peers;
  private final Environment environment;
  private final Map<IdRun, Download> downloads = new LinkedHashMap<>();
  private int inFlightCount;

  public FilterBackfill(
      IdStore store,
      Ledger ledger,
      HistoryIndexer indexer,
      BackfillSources sources,
      PeerSelector peers,
      Environment environment) {
    this.store = store;
    this.ledger = ledger;
    this.indexer = indexer;
    this.sources = sources;
    this.peers = peers;
    this.environment = environment;
  }

  /** Sends requests, and returns the positions whose IDs only their entries will supply. */
  public RangeSet requestFilters() {
    RangeSet unknown = indexer.computeRequiredPositions();
    // Peers delete a run soon after its merge is certified, so only a certified one counts.
    for (IdRun run : ledger.getCertifiedRuns().runs()) {
      if (unknown.overlapsRange(PositionRange.fromRun(run)) && store.findManifest(run) != null) {
        unknown.remove(PositionRange.fromRun(run));
      }
    }
    List<IdRun> neededRuns =
        unknown.isEmpty()
            ? List.of()
            : ledger.getCertifiedRuns().runs().stream()
                .filter(run -> isNeeded(run, unknown) || indexer.lacksEntries(run, unknown))
                .toList();
    if (neededRuns.isEmpty()) {
      sources.endFilterReception();
    }
    for (Download download : List.copyOf(downloads.values())) {
      if (download.inFlightCount == 0 && !neededRuns.contains(download.run)) {
        finishDownload(download, store::discardFilters);
      }
    }
    for (IdRun run : neededRuns) {
      unknown.remove(PositionRange.fromRun(run));
      sendRequests(downloads.computeIfAbsent(run, Download::new));
    }
    // Stored entries are indexed only together with the rest of their run's range.
    long length = store.getRangeEntryCount();
    for (PositionRange range : List.copyOf(unknown.listRanges())) {
      unknown.add(
          new PositionRange(
              range.start() / length * length, Math.ceilDiv(range.end(), length) * length));
    }
    return unknown;
  }

  private static boolean isNeeded(IdRun run, RangeSet unknown) {
    long length = run.end() - run.start();
    long knownCount =
        new RangeSet(PositionRange.fromRun(run)).computeDifference(unknown).countPositions();
    return length - knownCount >= Math.ceilDiv(length, MIN_GAP_DIVISOR);
  }

  private void sendRequests(Download download) {
    while (!download.requests.isEmpty() && inFlightCount < MAX_IN_FLIGHT_COUNT) {
      PublicKey peer = sources.selectPeer(peers);
      if (peer == null) {
        return;
      }
      SyncRequest request = download.requests.remove();
      RunManifest manifest = download.manifest;
      inFlightCount++;
      download.inFlightCount++;
      sources.sendRequest(
          peers,
          peer,
          1,
          request,
          response ->
              manifest == null
                  ? RunManifest.decodeVerified(
                      download.run, response.requireType(SyncResponse.Manifest.class).bytes())
                  : storeFilters(manifest, (SyncRequest.GetRunFilters) request, response),
          outcome -> onOutcome(download, request, outcome));
    }
  }

  /** Runs on a worker. */
  private RunManifest storeFilters(
      RunManifest manifest, SyncRequest.GetRunFilters request, SyncResponse response) {
    byte[] filters = response.requireType(SyncResponse.RunFilters.class).bytes();
    manifest.verifyFilters(
        request.firstPartition(), request.firstPartition() + request.partitionCount(), filters);
    store.writeFilters(manifest, request.firstPartition(), filters);
    return manifest;
  }

  private void onOutcome(
      Download download, SyncRequest request, RequestOutcome<RunManifest> outcome) {
    inFlightCount--;
    download.inFlightCount--;
    if (!(outcome instanceof RequestOutcome.Verified<RunManifest> verified)) {
      download.requests.add(request);
      return;
    }
    if (download.manifest == null) {
      download.manifest = verified.value();
      int partitionCount = verified.value().getHeader().getPartitionCount();
      int maxCount = SyncRequest.GetRunFilters.MAX_PARTITION_COUNT;
      for (int first = 0; first < partitionCount; first += maxCount) {
        download.requests.add(
            new SyncRequest.GetRunFilters(
                download.run, first, Math.min(maxCount, partitionCount - first)));
      }
    }
    if (download.requests.isEmpty() && download.inFlightCount == 0) {
      environment.diagnostics().countEvent("id_filters_fetched");
      finishDownload(download, store::addRemoteRun);
    }
  }

  /** The download stays listed until {@code lastStep} has run, so that no other uses its file. */
  private void finishDownload(Download download, Consumer<RunManifest> lastStep) {
    Optional<RunManifest> manifest = Optional.ofNullable(download.manifest);
    download.requests.clear();
    download.inFlightCount++;
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              manifest.ifPresent(lastStep);
              return download.run;
            },
            downloads::remove);
  }
}
