package io.kestrel.core.exchange;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.ExpiringSet;
import io.kestrel.core.runtime.RoundTripEstimator;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.stage.Peer;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The round trips to peers in other regions, which each renewal of a subscription measures. They
 * give the timeouts, and tell a full link from a faulty peer: on a full link, repairs would cause
 * further repairs without end. A peer that lies affects only its own entry, and unmeasured peers.
 */
final class RoundTripTable {
  /** A lasting delay is a longer route: the base follows it by one part in this many per sample. */
  private static final int BASE_DRIFT_SAMPLE_COUNT = 256;

  private static final TimingPolicy POLICY = TimingPolicy.DEFAULT;
  private static final long CONGESTION_RETENTION_NANOS = 4 * POLICY.penaltyNanos();

  private final PeerDirectory directory;
  private final Scheduler scheduler;
  private final Map<PublicKey, Entry> entriesByPeer = new LinkedHashMap<>();
  private final ExpiringSet<Integer> congestedClusterIds;

  private static final class Entry {
    final RoundTripEstimator estimator = new RoundTripEstimator();
    int clusterId;
    long baseNanos = Long.MAX_VALUE;
    long echoNanos;

    /** Until then its base may include a queue. */
    long settledNanos;

    long congestedUntilNanos = Long.MIN_VALUE;
    long delayedSinceNanos = Long.MAX_VALUE;
  }

  RoundTripTable(PeerDirectory directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.congestedClusterIds = new ExpiringSet<>(scheduler, CONGESTION_RETENTION_NANOS);
  }

  void recordEcho(PublicKey peerKey, long sentNanos) {
    Peer peer = directory.findPeer(peerKey);
    if (peer == null || directory.isLocalPeer(peerKey)) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    long sampleNanos = Math.clamp(nowNanos - sentNanos, 0, RoundTripEstimator.MAX_TIMEOUT_NANOS);
    Entry entry = entriesByPeer.computeIfAbsent(peerKey, _ -> new Entry());
    if (entry.baseNanos == Long.MAX_VALUE) {
      entry.settledNanos = nowNanos + POLICY.getRouteSetupNanos();
    }
    entry.estimator.recordSample(sampleNanos);
    entry.clusterId = peer.clusterId();
    entry.echoNanos = nowNanos;
    entry.baseNanos = Math.min(entry.baseNanos, sampleNanos);
    entry.baseNanos += (sampleNanos - entry.baseNanos) / BASE_DRIFT_SAMPLE_COUNT;
    if (sampleNanos <= entry.baseNanos + POLICY.getRemoteJitterNanos()) {
      entry.delayedSinceNanos = Long.MAX_VALUE;
      return;
    }
    // A short delay may be a pause of either process.
    entry.delayedSinceNanos = Math.min(entry.delayedSinceNanos, nowNanos);
    if (nowNanos - entry.delayedSinceNanos >= POLICY.getRenewalNanos() / 2) {
      if (nowNanos >= entry.settledNanos) {
        congestedClusterIds.add(peer.clusterId());
      }
      // The slow start of a new connection delays echoes too, and ends soon.
      entry.congestedUntilNanos =
          nowNanos
              + (nowNanos < entry.settledNanos
                  ? POLICY.getRenewalNanos()
                  : POLICY.getShortPenaltyNanos());
    }
  }

  /** Returns whether {@code peer} has answered recently, so that a message needs no handshake. */
  boolean isMeasured(PublicKey peer) {
    return entriesByPeer.containsKey(peer);
  }

  /** Returns whether {@code peer} has answered none of the last three renewals. */
  boolean isSilent(PublicKey peer) {
    return !hasAnsweredSince(peer, scheduler.getMonotonicNanos() - 3 * POLICY.getRenewalNanos());
  }

  boolean hasAnsweredSince(PublicKey peer, long startNanos) {
    Entry entry = entriesByPeer.get(peer);
    return entry != null && entry.echoNanos >= startNanos;
  }

  /** Returns whether {@code peer} answers, and its last answer met no queue. */
  boolean isAnsweringPromptly(PublicKey peer) {
    Entry entry = entriesByPeer.get(peer);
    return entry != null && !isSilent(peer) && entry.delayedSinceNanos == Long.MAX_VALUE;
  }

  /** Returns whether the link from {@code peer} has no queue, and had none in the last minutes. */
  boolean isLinkIdle(PublicKey peer) {
    Entry entry = entriesByPeer.get(peer);
    return entry != null && isAnsweringPromptly(peer) && !wasRecentlyCongested(entry.clusterId);
  }

  /**
   * Returns whether the smoothed round trip to {@code peer} exceeds twice its base. Late echoes
   * that arrive in one burst, as on TCP after an outage, are too brief to mark the path as
   * congested.
   */
  boolean isRoundTripInflated(PublicKey peer) {
    Entry entry = entriesByPeer.get(peer);
    return entry != null
        && entry.estimator.getSmoothedNanos() > 2 * entry.baseNanos + POLICY.getRemoteJitterNanos();
  }

  /**
   * Returns whether the echoes of {@code peer} have just begun to be late. A queue also delays the
   * echo that would confirm it.
   */
  boolean isQueueSuspected(PublicKey peer) {
    Entry entry = entriesByPeer.get(peer);
    return entry != null
        && entry.delayedSinceNanos != Long.MAX_VALUE
        && scheduler.getMonotonicNanos() - entry.delayedSinceNanos < POLICY.getRouteSetupNanos();
  }

  RoundTripEstimator getEstimator(PublicKey peer) {
    Entry entry = entriesByPeer.get(peer);
    return entry == null ? new RoundTripEstimator() : entry.estimator;
  }

  /**
   * Returns whether the path to {@code peerKey}, or else to all measured peers near it, has a
   * queue.
   */
  boolean isCongested(PublicKey peerKey) {
    Entry own = entriesByPeer.get(peerKey);
    if (own != null && (hasQueue(own) || scheduler.getMonotonicNanos() >= own.settledNanos)) {
      return hasQueue(own);
    }
    Peer peer = directory.findPeer(peerKey);
    List<Entry> neighbors =
        entriesByPeer.values().stream()
            .filter(
                entry -> !entry.equals(own) && peer != null && entry.clusterId == peer.clusterId())
            .toList();
    return !neighbors.isEmpty() && neighbors.stream().allMatch(this::hasQueue);
  }

  /** Returns whether a path from {@code clusterId} had a queue in the last minutes. */
  boolean wasRecentlyCongested(int clusterId) {
    return congestedClusterIds.contains(clusterId);
  }

  /** Does the same for one path, and also counts a queue during its setup. */
  boolean hadRecentQueue(PublicKey peer) {
    Entry entry = entriesByPeer.get(peer);
    return entry != null
        && scheduler.getMonotonicNanos() < entry.congestedUntilNanos + CONGESTION_RETENTION_NANOS;
  }

  void removeExpiredEntries() {
    entriesByPeer
        .values()
        .removeIf(
            entry ->
                entry.echoNanos + POLICY.getShortPenaltyNanos() < scheduler.getMonotonicNanos());
  }

  private boolean hasQueue(Entry entry) {
    return scheduler.getMonotonicNanos() < entry.congestedUntilNanos;
  }
}
