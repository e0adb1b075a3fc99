package io.kestrel.core.sync.index;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks up keys in the proved blocks of a remote run. It asks the peer that last answered soonest,
 * and one of another region only if the own region's fail. Used on the replica thread.
 */
final class RunBlockReader {
  private static final long LOCAL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long REMOTE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What a peer of the own region costs before it is measured. A faster one stays in use. */
  private static final long LOCAL_COST_NANOS = LOCAL_TIMEOUT_NANOS / 6;

  private static final long FAILURE_COST_NANOS = REMOTE_TIMEOUT_NANOS;

  /** A peer that lacks a run, or is over its budget, answers at once and may recover soon. */
  private static final long UNAVAILABLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RATING_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Rating(long costNanos, long creationNanos, long expiryNanos) {}

  private final Ledger ledger;
  private final PeerDirectory directory;
  private final SyncClient client;
  private final Environment environment;
  private final Map<PublicKey, Rating> ratings = new HashMap<>();

  RunBlockReader(
      Ledger ledger, PeerDirectory directory, SyncClient client, Environment environment) {
    this.ledger = ledger;
    this.directory = directory;
    this.client = client;
    this.environment = environment;
  }

  /** Makes one attempt. {@code onResult} receives each key's position in {@code run}, or null. */
  void findPositions(
      RunManifest run, List<TransferKey> keys, Consumer<long @Nullable []> onResult) {
    PublicKey peer = selectPeer();
    if (peer == null) {
      onResult.accept(null);
      return;
    }
    environment.diagnostics().countEvent("id_blocks_requested");
    // A peer that has just failed is asked only if all have, and then gets the longer timeout.
    boolean isShort =
        directory.isLocalPeer(peer) && getRating(peer).costNanos() < LOCAL_TIMEOUT_NANOS / 2;
    client.sendRequest(
        peer,
        Topic.SYNC,
        new SyncRequest.GetRunBlocks(run.getRun(), keys),
        isShort ? LOCAL_TIMEOUT_NANOS : REMOTE_TIMEOUT_NANOS,
        response ->
            verifyBlocks(run, keys, response.requireType(SyncResponse.RunBlocks.class).blocks()),
        outcome -> {
          ratePeer(peer, outcome);
          onResult.accept(
              outcome instanceof RequestOutcome.Verified<long[]> verified
                  ? verified.value()
                  : null);
        });
  }

  private static long[] verifyBlocks(
      RunManifest run, List<TransferKey> keys, List<RunManifest.ProvedBlock> blocks) {
    if (blocks.size() != keys.size()) {
      throw new VerificationException(
          "response has blockCount=%d, expected %d".formatted(blocks.size(), keys.size()));
    }
    long[] rows = IdRows.encodeKeys(keys);
    return IntStream.range(0, keys.size())
        .mapToLong(index -> run.findPosition(rows, index * IdRows.WORD_COUNT, blocks.get(index)))
        .toArray();
  }

  private void ratePeer(PublicKey peer, RequestOutcome<long[]> outcome) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    boolean isUnavailable =
        outcome instanceof RequestOutcome.Failed<long[]> failed
            && failed.cause() == RequestOutcome.Cause.UNAVAILABLE;
    ratings.put(
        peer,
        new Rating(
            outcome instanceof RequestOutcome.Verified<long[]> verified
                ? verified.responseTimeNanos()
                : FAILURE_COST_NANOS,
            nowNanos,
            nowNanos + (isUnavailable ? UNAVAILABLE_LIFETIME_NANOS : RATING_LIFETIME_NANOS)));
  }

  private @Nullable PublicKey selectPeer() {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    ratings.values().removeIf(rating -> rating.expiryNanos() < nowNanos);
    List<PublicKey> peers = new ArrayList<>(directory.getLocalPeers());
    peers.removeIf(peer -> !directory.isResponsive(peer));
    ledger.getTopology().clusterIds().stream()
        .flatMap(clusterId -> directory.getVoters(clusterId).stream())
        .filter(voter -> !directory.isLocalPeer(voter) && !voter.equals(directory.getIdentityKey()))
        .forEach(peers::add);
    Collections.shuffle(peers, environment.random());
    return peers.stream()
        .min(
            Comparator.comparing(
                this::getRating,
                Comparator.comparingLong(Rating::costNanos)
                    .thenComparingLong(Rating::creationNanos)))
        .orElse(null);
  }

  private Rating getRating(PublicKey peer) {
    Rating rating = ratings.get(peer);
    return rating != null
        ? rating
        : new Rating(directory.isLocalPeer(peer) ? LOCAL_COST_NANOS : LOCAL_TIMEOUT_NANOS, 0, 0);
  }
}
