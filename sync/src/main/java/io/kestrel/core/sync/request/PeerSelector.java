package io.kestrel.core.sync.request;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the source of each request of a transfer, and replaces a peer that is slow, silent or
 * lying. Used on the execution stage.
 *
 * <p>A peer is judged by its {@link DeliveryRate}, so responses that are valid but short or late
 * keep no priority. One that is insufficient and clearly slower than another is excluded for a
 * time.
 *
 * <p>A peer's window of concurrent requests grows while it answers quickly and falls to one when it
 * does not, so a transfer does not fill the queues of a slow link. Its timeout grows when a
 * response arrives late and no peer is faster, so such a link still completes a request, and a dead
 * peer never holds one for long.
 *
 * <p>Only a few consecutive peers of a list are active. While no peer delivers, each failure moves
 * that range to a random index, so no run of dead peers, such as a destroyed region, can hold it.
 */
public final class PeerSelector {
  static final int MAX_WINDOW_SIZE = 4;

  /** Bounds the connections that one transfer opens. */
  private static final int MAX_ACTIVE_PEER_COUNT = 4;

  /** Per request. With a full window, one such peer gives the backfill's minimum rate. */
  private static final double SUFFICIENT_BYTES_PER_SECOND =
      BackfillThrottle.MIN_BYTES_PER_SECOND / MAX_WINDOW_SIZE;

  /** Rates within this factor count as equal, so that a slow receiver keeps its nearest sources. */
  private static final int RATE_FACTOR = 3;

  /** A slow peer is excluded for this multiple of the time for which it held a request. */
  private static final int SLOW_EXCLUSION_FACTOR = 16;

  private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_TRACKED_PEER_COUNT = 2048;
  private static final long FAST_RESPONSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(32);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final long INVALID_RESPONSE_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final class PeerState {
    final DeliveryRate rate = new DeliveryRate();
    int inFlightCount;
    int windowSize = 1;
    long timeoutNanos = MIN_TIMEOUT_NANOS;

    /** A peer that has not responded by then may be dead, and gets the minimum timeout. */
    long timeoutExpiryNanos;

    long backoffNanos = MIN_BACKOFF_NANOS;
    long excludedUntilNanos = Long.MIN_VALUE;
    long nextMeasurementNanos = Long.MIN_VALUE;
    long lastRequestIndex;

    /** It has answered late, and gets the next request even if the active range has moved. */
    boolean retryDue;

    /** Its last response was whole and within the timeout, so its connection's window is open. */
    boolean hasOpenWindow;
  }

  /** The usable peers of one list, and the index of the last request to any peer of that list. */
  private record CandidateList(List<PublicKey> peers, long lastRequestIndex) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final SyncClient client;

  /** Differs between replicas, so that they spread over the sources. */
  private int rotation;

  /** Until then the last valid response keeps {@link #rotation} unchanged. */
  private long rotationExpiryNanos = Long.MIN_VALUE;

  /** In order of last use. */
  private final LinkedHashMap<PublicKey, PeerState> states = new LinkedHashMap<>(16, 0.75f, true);

  private long requestCount;
  private long maxBackoffNanos = MAX_BACKOFF_NANOS;

  public PeerSelector(Scheduler scheduler, RandomGenerator random, SyncClient client) {
    this.scheduler = scheduler;
    this.random = random;
    this.client = client;
    this.rotation = random.nextInt(MAX_TRACKED_PEER_COUNT);
  }

  /**
   * Returns a peer that can take a request now, or null. A later list of {@code peersByPriority} is
   * used only while no earlier peer has a sufficient rate, not while those are merely busy. Its
   * peers are then measured periodically, and used if they are clearly faster.
   */
  public @Nullable PublicKey selectPeer(List<List<PublicKey>> peersByPriority) {
    List<CandidateList> candidatesByPriority = new ArrayList<>();
    double bestRate = 0;
    for (int index = 0;
        index < peersByPriority.size() && bestRate < SUFFICIENT_BYTES_PER_SECOND;
        index++) {
      List<PublicKey> candidates = new ArrayList<>();
      double requiredRate = RATE_FACTOR * bestRate;
      for (PublicKey peer : listActivePeers(peersByPriority.get(index))) {
        PeerState state = getState(peer);
        double rate = state.rate.getBytesPerSecond();
        if (rate >= requiredRate || state.nextMeasurementNanos <= scheduler.getMonotonicNanos()) {
          candidates.add(peer);
        }
        if (rate >= requiredRate) {
          bestRate = Math.max(bestRate, rate);
        }
      }
      if (!candidates.isEmpty()) {
        candidates.sort(
            Comparator.comparing((PublicKey peer) -> !getState(peer).retryDue)
                .thenComparing(peer -> !getState(peer).hasOpenWindow)
                .thenComparingLong(peer -> getState(peer).lastRequestIndex));
        candidatesByPriority.add(
            new CandidateList(candidates, findLastRequestIndex(peersByPriority.get(index))));
      }
    }
    // The lists alternate, so that a long list of dead peers does not delay a short one.
    return candidatesByPriority.stream()
        .sorted(Comparator.comparingLong(CandidateList::lastRequestIndex))
        .flatMap(candidates -> candidates.peers().stream())
        .filter(peer -> getState(peer).inFlightCount < getState(peer).windowSize)
        .findFirst()
        .orElse(null);
  }

  /**
   * Sends a bulk request as {@link SyncClient#sendRequest} does, and rates the peer by its outcome.
   */
  public <T> void sendRequest(
      PublicKey peer,
      SyncRequest request,
      Function<SyncResponse, T> verifier,
      Consumer<RequestOutcome<T>> onOutcome) {
    PeerState state = getState(peer);
    boolean isRetry = state.retryDue;
    state.retryDue = false;
    state.inFlightCount++;
    state.lastRequestIndex = ++requestCount;
    long startNanos = scheduler.getMonotonicNanos();
    state.nextMeasurementNanos = startNanos + MEASUREMENT_INTERVAL_NANOS;
    if (startNanos > state.timeoutExpiryNanos) {
      state.timeoutNanos = MIN_TIMEOUT_NANOS;
    }
    client.sendRequest(
        peer,
        Topic.BULK_SYNC,
        request,
        state.timeoutNanos,
        verifier,
        outcome -> {
          state.inFlightCount--;
          switch (outcome) {
            case RequestOutcome.Verified<T> verified -> {
              state.rate.recordRequest(verified.usefulBytes(), verified.responseTimeNanos());
              recordSuccess(state, verified.usefulBytes(), verified.responseTimeNanos());
            }
            case RequestOutcome.Failed<T> failed -> {
              state.rate.recordRequest(0, scheduler.getMonotonicNanos() - startNanos);
              recordFailure(state, failed.cause());
            }
          }
          onOutcome.accept(outcome);
        },
        responseTimeNanos -> {
          extendTimeout(state, responseTimeNanos);
          // One retry at most, or a liar could take every request by answering late.
          state.retryDue |= !isRetry && !hasFasterAlternative(state);
        });
  }

  /** Retries often, for peers that are known to be fetching the data themselves. */
  public void limitBackoff() {
    maxBackoffNanos = 2 * MIN_BACKOFF_NANOS;
  }

  /** Returns how many requests {@code peer} may have in flight, from 1. */
  public int getWindowSize(PublicKey peer) {
    return getState(peer).windowSize;
  }

  private long findLastRequestIndex(List<PublicKey> peers) {
    return peers.stream().mapToLong(peer -> getState(peer).lastRequestIndex).max().orElse(0);
  }

  private List<PublicKey> listActivePeers(List<PublicKey> peers) {
    return IntStream.range(0, peers.size())
        .mapToObj(index -> peers.get((rotation + index) % peers.size()))
        .filter(peer -> getState(peer).excludedUntilNanos <= scheduler.getMonotonicNanos())
        .sorted(Comparator.comparing(peer -> !getState(peer).retryDue))
        .limit(MAX_ACTIVE_PEER_COUNT)
        .toList();
  }

  private void recordSuccess(PeerState state, int usefulBytes, long responseTimeNanos) {
    rotationExpiryNanos = scheduler.getMonotonicNanos() + MEASUREMENT_INTERVAL_NANOS;
    boolean hadOpenWindow = state.hasOpenWindow;
    state.hasOpenWindow =
        usefulBytes >= SnapshotManifest.CHUNK_SIZE_BYTES && responseTimeNanos < MIN_TIMEOUT_NANOS;
    // The first response includes the handshakes.
    if (responseTimeNanos < FAST_RESPONSE_NANOS || (state.hasOpenWindow && !hadOpenWindow)) {
      state.windowSize = Math.min(state.windowSize + 1, MAX_WINDOW_SIZE);
      state.timeoutNanos = MIN_TIMEOUT_NANOS;
      state.backoffNanos = MIN_BACKOFF_NANOS;
    } else if (state.hasOpenWindow) {
      state.windowSize = Math.max(state.windowSize - 1, 1);
      extendTimeout(state, responseTimeNanos);
    } else {
      state.windowSize = 1;
      excludePeer(state, responseTimeNanos);
      extendTimeout(state, responseTimeNanos);
    }
    excludeIfSlow(state, responseTimeNanos);
  }

  private void extendTimeout(PeerState state, long responseTimeNanos) {
    if (!hasFasterAlternative(state)) {
      state.timeoutNanos = Math.clamp(2 * responseTimeNanos, state.timeoutNanos, MAX_TIMEOUT_NANOS);
      state.timeoutExpiryNanos =
          Math.max(state.excludedUntilNanos, scheduler.getMonotonicNanos())
              + MEASUREMENT_INTERVAL_NANOS;
    }
  }

  private void excludeIfSlow(PeerState state, long waitedNanos) {
    if (hasFasterAlternative(state)) {
      state.windowSize = 1;
      excludePeer(state, Math.min(SLOW_EXCLUSION_FACTOR * waitedNanos, MAX_TIMEOUT_NANOS));
    }
  }

  private boolean hasFasterAlternative(PeerState state) {
    long nowNanos = scheduler.getMonotonicNanos();
    double rate = state.rate.getBytesPerSecond();
    return rate < SUFFICIENT_BYTES_PER_SECOND
        && states.values().stream()
            .filter(
                other ->
                    other.excludedUntilNanos <= nowNanos && nowNanos < other.nextMeasurementNanos)
            .mapToDouble(other -> other.rate.getBytesPerSecond())
            .anyMatch(otherRate -> Double.isFinite(otherRate) && otherRate > RATE_FACTOR * rate);
  }

  private void recordFailure(PeerState state, RequestOutcome.Cause cause) {
    if (scheduler.getMonotonicNanos() >= rotationExpiryNanos) {
      rotation = random.nextInt(MAX_TRACKED_PEER_COUNT);
    }
    state.windowSize = 1;
    state.hasOpenWindow = false;
    switch (cause) {
      case INVALID -> excludePeer(state, INVALID_RESPONSE_BACKOFF_NANOS);
      case UNAVAILABLE -> excludePeer(state, state.backoffNanos);
      case TIMEOUT -> {
        excludePeer(state, Math.max(2 * MIN_TIMEOUT_NANOS, state.backoffNanos));
        excludeIfSlow(state, state.timeoutNanos);
      }
    }
    state.backoffNanos = Math.min(2 * state.backoffNanos, maxBackoffNanos);
  }

  private void excludePeer(PeerState state, long durationNanos) {
    state.excludedUntilNanos =
        Math.max(state.excludedUntilNanos, scheduler.getMonotonicNanos() + durationNanos);
  }

  private PeerState getState(PublicKey peer) {
    PeerState state = states.computeIfAbsent(peer, _ -> new PeerState());
    if (states.size() > MAX_TRACKED_PEER_COUNT) {
      states.pollFirstEntry();
    }
    return state;
  }
}
