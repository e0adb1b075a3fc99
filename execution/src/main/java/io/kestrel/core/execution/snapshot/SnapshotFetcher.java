package io.kestrel.core.execution.snapshot;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.PeerSelector;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches a snapshot by a manifest hash that the caller trusts. Used on the execution stage. */
public final class SnapshotFetcher {
  private static final long OFFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final SnapshotArchive archive;
  private final SyncClient client;
  private final PeerSelector peers;
  private final KnownPeers directory;
  private @Nullable SnapshotDownload download;
  private List<PublicKey> holders = List.of();
  private int requestCount;

  public SnapshotFetcher(
      SnapshotArchive archive, SyncClient client, PeerSelector peers, KnownPeers directory) {
    this.archive = archive;
    this.client = client;
    this.peers = peers;
    this.directory = directory;
  }

  /** Returns whether no batch after {@code cut} has been pruned since the last restore. */
  public boolean holdsLogAfter(CutId cut) {
    return !archive.getPrunedCut().isAfter(cut);
  }

  /**
   * Starts or continues a download. The caller repeats this periodically with its newest hash; a
   * download continues for as long as the peers offer it.
   */
  public void fetchSnapshot(
      Hash manifestHash, List<PublicKey> newHolders, Consumer<byte[]> onFetched) {
    holders = newHolders;
    client.sendRequest(
        holders.get(Math.floorMod(requestCount++, holders.size())),
        Topic.SYNC,
        new SyncRequest.GetOffer(0),
        OFFER_TIMEOUT_NANOS,
        response -> response.requireType(SyncResponse.Offer.class).offer().manifests(),
        outcome -> {
          if (outcome instanceof RequestOutcome.Verified<List<SnapshotManifest>> offered) {
            selectDownload(manifestHash, offered.value(), onFetched);
          }
          advanceDownload(onFetched);
        });
  }

  private void selectDownload(
      Hash manifestHash, List<SnapshotManifest> offered, Consumer<byte[]> onFetched) {
    if (download != null && offered.contains(download.getManifest())) {
      return;
    }
    for (SnapshotManifest manifest : offered) {
      if (manifest.computeHash().equals(manifestHash)) {
        download =
            new SnapshotDownload(manifest, download, peers, () -> advanceDownload(onFetched));
      }
    }
  }

  private void advanceDownload(Consumer<byte[]> onFetched) {
    if (download != null && download.isFinished()) {
      onFetched.accept(download.assembleSnapshot());
    } else if (download != null) {
      download.requestChunks(holders.stream().filter(directory::isLocalPeer).toList(), holders);
    }
  }
}
