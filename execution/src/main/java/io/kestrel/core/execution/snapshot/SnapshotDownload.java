package io.kestrel.core.execution.snapshot;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.PeerSelector;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Fetches the chunks of one certified snapshot from several peers. Used on the execution stage. */
final class SnapshotDownload {
  private final SnapshotManifest manifest;
  private final PeerSelector peers;
  private final Runnable onProgress;

  /** By hash, because consecutive snapshots share the chunks of accounts that did not change. */
  private final Map<Hash, byte[]> chunks = new HashMap<>();

  private final ArrayDeque<Integer> unrequestedIndexes = new ArrayDeque<>();
  private int inFlightCount;

  /**
   * Creates a download that has sent no request.
   *
   * @param abandoned an earlier download whose verified chunks are reused
   * @param onProgress called after the outcome of each request
   */
  SnapshotDownload(
      SnapshotManifest manifest,
      @Nullable SnapshotDownload abandoned,
      PeerSelector peers,
      Runnable onProgress) {
    this.manifest = manifest;
    this.peers = peers;
    this.onProgress = onProgress;
    for (int index = 0; index < manifest.chunkHashes().size(); index++) {
      Hash chunkHash = manifest.chunkHashes().get(index);
      byte[] chunk = abandoned == null ? null : abandoned.chunks.get(chunkHash);
      if (chunk == null) {
        unrequestedIndexes.add(index);
      } else {
        chunks.put(chunkHash, chunk);
      }
    }
  }

  SnapshotManifest getManifest() {
    return manifest;
  }

  boolean hasRequestInFlight() {
    return inFlightCount > 0;
  }

  int getChunkCount() {
    return chunks.size();
  }

  boolean isFinished() {
    return unrequestedIndexes.isEmpty() && chunks.keySet().containsAll(manifest.chunkHashes());
  }

  /** Queues each chunk that is in flight for a second request. The first valid response counts. */
  void repeatOpenRequests() {
    for (int index = manifest.chunkHashes().size() - 1; index >= 0; index--) {
      queueMissingChunk(index);
    }
  }

  private void queueMissingChunk(int chunkIndex) {
    if (!chunks.containsKey(manifest.chunkHashes().get(chunkIndex))
        && !unrequestedIndexes.contains(chunkIndex)) {
      unrequestedIndexes.addFirst(chunkIndex);
    }
  }

  /** Sends as many requests as the peers can take. */
  void requestChunks(List<PublicKey> preferredPeers, List<PublicKey> fallbackPeers) {
    while (!unrequestedIndexes.isEmpty()) {
      PublicKey peer = peers.selectPeer(List.of(preferredPeers, fallbackPeers));
      if (peer == null) {
        return;
      }
      requestChunk(peer, unrequestedIndexes.remove());
    }
  }

  /** Concatenates the chunks. A finished download no longer changes, so a worker may call this. */
  byte[] assembleSnapshot() {
    ByteWriter writer = new ByteWriter(manifest.sizeBytes());
    manifest.chunkHashes().forEach(hash -> writer.writeRaw(requireNonNull(chunks.get(hash))));
    return writer.toByteArray();
  }

  private void requestChunk(PublicKey peer, int chunkIndex) {
    inFlightCount++;
    peers.sendRequest(
        peer,
        new SyncRequest.GetChunk(manifest.sequence(), chunkIndex),
        response -> verifyChunk(chunkIndex, response),
        outcome -> {
          inFlightCount--;
          if (outcome instanceof RequestOutcome.Verified<byte[]> verified) {
            chunks.putIfAbsent(manifest.chunkHashes().get(chunkIndex), verified.value());
            unrequestedIndexes.removeFirstOccurrence(chunkIndex);
          } else {
            queueMissingChunk(chunkIndex);
          }
          onProgress.run();
        });
  }

  private byte[] verifyChunk(int chunkIndex, SyncResponse response) {
    byte[] chunk = response.requireType(SyncResponse.Chunk.class).bytes();
    if (!manifest.isValidChunk(chunkIndex, chunk)) {
      throw new VerificationException(
          "chunkIndex=%d of snapshot sequence=%d does not have the certified hash=%s"
              .formatted(chunkIndex, manifest.sequence(), manifest.chunkHashes().get(chunkIndex)));
    }
    return chunk;
  }
}
