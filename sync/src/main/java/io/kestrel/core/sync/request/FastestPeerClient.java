package io.kestrel.core.sync.request;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests for verifiable data. It asks the peer that last answered soonest, and one of
 * another region only if the own region's fail. Used on the execution stage.
 */
public final class FastestPeerClient {
  private static final long LOCAL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long REMOTE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What a peer of the own region costs before it is measured. A faster one stays in use. */
  private static final long LOCAL_COST_NANOS = LOCAL_TIMEOUT_NANOS / 6;

  private static final long FAILURE_COST_NANOS = REMOTE_TIMEOUT_NANOS;

  /** A peer that lacks a run, or is over its budget, answers at once and may recover soon. */
  private static final long UNAVAILABLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RATING_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A response of a megabyte may take this many times longer. */
  private static final int BULK_TIME_FACTOR = 8;

  private record Rating(long costNanos, long creationNanos, long expiryNanos) {}

  private final Ledger ledger;
  private final KnownPeers directory;
  private final SyncClient client;
  private final Topic topic;
  private final int timeFactor;
  private final Environment environment;
  private final Map<PublicKey, Rating> ratings = new HashMap<>();

  /**
   * While set, no rating expires. A caller that needs longer than the lifetime to ask each local
   * peer would otherwise never ask another region.
   */
  private boolean wasLocalPeerUnavailable;

  public FastestPeerClient(
      Ledger ledger,
      KnownPeers directory,
      SyncClient client,
      Topic topic,
      Environment environment) {
    this.topic = topic;
    timeFactor = topic == Topic.BULK_SYNC ? BULK_TIME_FACTOR : 1;
    this.ledger = ledger;
    this.directory = directory;
    this.client = client;
    this.environment = environment;
  }

  /**
   * Asks the peers in turn, each once, until one answers or the result is not needed. The voters of
   * retired regions come last.
   */
  public <T> void askEachPeer(
      SyncRequest request,
      Function<SyncResponse, T> verifier,
      BooleanSupplier isNeeded,
      Consumer<@Nullable T> onResult) {
    List<PublicKey> candidates = listPeers();
    List<PublicKey> retired = new ArrayList<>(directory.listRetiredSources());
    askBestPeer(
        candidates,
        request,
        verifier,
        new Consumer<@Nullable T>() {
          @Override
          public void accept(@Nullable T value) {
            if (candidates.isEmpty()) {
              candidates.addAll(retired);
              retired.clear();
            }
            if (value == null && !candidates.isEmpty() && isNeeded.getAsBoolean()) {
              askBestPeer(candidates, request, verifier, this);
            } else {
              onResult.accept(value);
            }
          }
        });
  }

  /** Makes one attempt. {@code onResult} receives the verified value, or null. */
  public <T> void sendRequest(
      SyncRequest request, Function<SyncResponse, T> verifier, Consumer<@Nullable T> onResult) {
    askBestPeer(listPeers(), request, verifier, onResult);
  }

  /** Removes the peer that it asks from {@code candidates}. */
  private <T> void askBestPeer(
      List<PublicKey> candidates,
      SyncRequest request,
      Function<SyncResponse, T> verifier,
      Consumer<@Nullable T> onResult) {
    PublicKey peer = selectPeer(candidates);
    if (peer == null) {
      onResult.accept(null);
      return;
    }
    candidates.remove(peer);
    // A peer that has just failed is asked only if all have, and then gets the longer timeout.
    boolean isShort =
        directory.isLocalPeer(peer) && getRating(peer).costNanos() < LOCAL_TIMEOUT_NANOS / 2;
    client.sendRequest(
        peer,
        topic,
        request,
        timeFactor * (isShort ? LOCAL_TIMEOUT_NANOS : REMOTE_TIMEOUT_NANOS),
        verifier,
        outcome -> {
          ratePeer(peer, outcome);
          onResult.accept(
              outcome instanceof RequestOutcome.Verified<T> verified ? verified.value() : null);
        });
  }

  private void ratePeer(PublicKey peer, RequestOutcome<?> outcome) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    boolean isUnavailable =
        outcome instanceof RequestOutcome.Failed<?> failed
            && failed.cause() == RequestOutcome.Cause.UNAVAILABLE;
    wasLocalPeerUnavailable = isUnavailable && directory.isLocalPeer(peer);
    ratings.put(
        peer,
        new Rating(
            outcome instanceof RequestOutcome.Verified<?> verified
                ? verified.responseTimeNanos() / timeFactor
                : FAILURE_COST_NANOS,
            nowNanos,
            nowNanos + (isUnavailable ? UNAVAILABLE_LIFETIME_NANOS : RATING_LIFETIME_NANOS)));
  }

  private List<PublicKey> listPeers() {
    List<PublicKey> peers = new ArrayList<>(directory.getLocalPeers());
    peers.removeIf(peer -> !directory.isResponsive(peer));
    ledger.getTopology().clusterIds().stream()
        .flatMap(clusterId -> directory.getVoters(clusterId).stream())
        .filter(voter -> !directory.isLocalPeer(voter) && !voter.equals(directory.getIdentityKey()))
        .forEach(peers::add);
    return peers;
  }

  private @Nullable PublicKey selectPeer(List<PublicKey> peers) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    if (!wasLocalPeerUnavailable) {
      ratings.values().removeIf(rating -> rating.expiryNanos() < nowNanos);
    }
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
