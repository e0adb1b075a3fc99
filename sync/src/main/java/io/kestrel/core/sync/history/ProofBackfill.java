package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.request.PeerSelector;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.trust.ProofImporter;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the configuration proofs that a snapshot skipped or that are damaged, of every cluster
 * that ever existed. Used on the execution stage.
 */
public final class ProofBackfill {
  private final Ledger ledger;
  private final ProofImporter importer;
  private final BackfillSources sources;
  private final PeerSelector peers;
  private final Workers workers;
  private final Diagnostics diagnostics;

  /** For each cluster with a gap, the configuration whose proof is the first that is missing. */
  private final ArrayDeque<Configuration> gaps = new ArrayDeque<>();

  private boolean scanPending = true;
  private boolean isScanning;

  /** At most one request per cluster, since each page is verified from the previous one. */
  private int inFlightCount;

  private long consecutiveFailureCount;

  /** How many damaged proofs the store had found when the last scan began. */
  private long scannedDamageCount;

  public ProofBackfill(
      Ledger ledger,
      ProofImporter importer,
      BackfillSources sources,
      PeerSelector peers,
      Workers workers,
      Diagnostics diagnostics) {
    this.ledger = ledger;
    this.importer = importer;
    this.sources = sources;
    this.peers = peers;
    this.workers = workers;
    this.diagnostics = diagnostics;
  }

  public void onRestored() {
    scanPending = true;
  }

  public boolean isComplete() {
    return !isScanDue() && !isScanning && inFlightCount == 0 && gaps.isEmpty();
  }

  /** Starts a scan, or as many requests as the peers allow. */
  public void requestProofs() {
    if (!isScanning && inFlightCount == 0 && isScanDue()) {
      scanStore();
    }
    PublicKey peer;
    while (!isScanning && !isScanDue() && !gaps.isEmpty() && (peer = selectPeer()) != null) {
      requestPage(peer, gaps.remove());
    }
  }

  private @Nullable PublicKey selectPeer() {
    PublicKey retiredPeer =
        sources.needsRetiredPeer(consecutiveFailureCount) ? sources.selectRetiredPeer(peers) : null;
    if (retiredPeer == null) {
      return sources.selectPeer(peers);
    }
    // If it fails, the other regions get the next request.
    consecutiveFailureCount = EntryBackfill.RETIRED_SOURCE_FAILURE_COUNT - 2;
    return retiredPeer;
  }

  private boolean isScanDue() {
    return scanPending || importer.store().getDamageCount() != scannedDamageCount;
  }

  private void scanStore() {
    long damageCount = importer.store().getDamageCount();
    if (damageCount != scannedDamageCount) {
      diagnostics.recordRejection(
          "stored_proofs_damaged",
          "proofCount=%d configuration proofs are unreadable, and are fetched again",
          damageCount - scannedDamageCount);
    }
    scannedDamageCount = damageCount;
    scanPending = false;
    isScanning = true;
    List<ClusterState> clusters = ledger.getClusters();
    workers.submit(
        Workers.Pool.MAINTENANCE,
        () -> findGaps(clusters),
        found -> {
          isScanning = false;
          gaps.clear();
          gaps.addAll(found);
          requestProofs();
        });
  }

  /** Runs on a worker. */
  private List<Configuration> findGaps(List<ClusterState> clusters) {
    List<Configuration> found = new ArrayList<>();
    for (ClusterState cluster : clusters) {
      Configuration first = cluster.findFirstConfiguration();
      if (first != null) {
        Configuration reached = importer.followStoredProofs(first);
        if (reached.epoch() < cluster.getConfiguration().epoch()) {
          found.add(reached);
        }
      }
    }
    return found;
  }

  private void requestPage(PublicKey peer, Configuration configuration) {
    inFlightCount++;
    sources.sendRequest(
        peers,
        peer,
        /* sharerCount= */ 1,
        new SyncRequest.GetProofs(configuration.clusterId(), configuration.epoch()),
        response ->
            importer.followStoredProofs(importer.importSequentially(configuration, response)),
        outcome -> {
          inFlightCount--;
          if (outcome instanceof RequestOutcome.Verified<Configuration> verified) {
            Configuration reached = verified.value();
            if (reached.epoch() < ledger.getConfiguration(reached.clusterId()).epoch()) {
              gaps.add(reached);
            } else {
              scanPending = true;
            }
            consecutiveFailureCount = 0;
          } else {
            consecutiveFailureCount++;
            gaps.add(configuration);
          }
        });
  }
}
