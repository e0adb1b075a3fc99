package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.stage.PeerSnapshot;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.BackfillThrottle;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.PeerSelector;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.ResponseQueue;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when, and from whom, history is fetched: from the own region's followers first, since a
 * busy leader delays every batch; at the throttle's rate; and only while ordering keeps up. Used on
 * the execution stage.
 */
public final class BackfillSources {
  /** Four heartbeats without a cut: the backfill may be what delays the live chains. */
  private static final long YIELD_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A transfer without a response for this long has ended or stalled. */
  private static final long RECEPTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MICROS_PER_SECOND = 1_000_000;

  private final BackfillThrottle throttle;

  /** Counts the microseconds that the responses take at the throttle's rate. */
  private final TokenBucket budget;

  private final KnownPeers directory;

  private final Ledger ledger;

  private final LongSupplier lastProgressNanos;
  private final Scheduler scheduler;
  private final Runnable onCapacityAvailable;
  private int inFlightCount;
  private long entryReceptionEndNanos = Long.MIN_VALUE;
  private long filterReceptionEndNanos = Long.MIN_VALUE;

  /**
   * Creates the sources.
   *
   * @param lastProgressNanos when this replica last executed a cut or restored a snapshot
   * @param onCapacityAvailable called when a request has ended and its bytes are paid for
   */
  public BackfillSources(
      BackfillThrottle throttle,
      KnownPeers directory,
      Ledger ledger,
      LongSupplier lastProgressNanos,
      Scheduler scheduler,
      Runnable onCapacityAvailable) {

    this.throttle = throttle;
    this.budget = new TokenBucket(scheduler, MICROS_PER_SECOND, ResponseQueue.BURST_NANOS);
    this.directory = directory;

    this.ledger = ledger;
    this.lastProgressNanos = lastProgressNanos;
    this.scheduler = scheduler;
    this.onCapacityAvailable = onCapacityAvailable;
  }

  /** Returns whether a request may be sent now. */
  boolean hasCapacity() {
    boolean orderingLags =
        scheduler.getMonotonicNanos() - lastProgressNanos.getAsLong() > YIELD_AFTER_NANOS;
    return budget.getDelayNanos() <= 0 && !(orderingLags && inFlightCount > 0);
  }

  boolean isReceivingEntriesOrFilters() {
    return scheduler.getMonotonicNanos()
        < Math.max(entryReceptionEndNanos, filterReceptionEndNanos);
  }

  void endFilterReception() {
    filterReceptionEndNanos = Long.MIN_VALUE;
  }

  /** Divides the segments among the responsive followers, or returns null if there is none. */
  @Nullable SegmentAssignment assignSegments(int segmentEntryCount) {
    PublicKey leader = directory.getSnapshot().leader();
    List<PublicKey> followers =
        directory.getVoters(directory.getOwnClusterId()).stream()
            .filter(voter -> directory.isResponsive(voter) && !voter.equals(leader))
            .toList();
    return followers.isEmpty()
        ? null
        : new SegmentAssignment(
            followers, directory.getIdentityKey(), segmentEntryCount, scheduler);
  }

  /** Returns the peer for the next request, or null if none may be sent now. */
  @Nullable PublicKey selectPeer(PeerSelector peers) {
    return selectAmongPeers(peers, listRemoteVoters());
  }

  @Nullable PublicKey selectLocalPeer(PeerSelector peers) {
    return selectAmongPeers(peers, List.of());
  }

  private @Nullable PublicKey selectAmongPeers(PeerSelector peers, List<PublicKey> remoteVoters) {
    if (!hasCapacity()) {
      return null;
    }
    PublicKey leader = directory.getSnapshot().leader();
    List<PublicKey> localPeers = listResponsiveLocalPeers();

    List<PublicKey> leaders =
        directory.getSnapshot().chains().stream()
            .map(PeerSnapshot.ChainSummary::expectedLeader)
            .toList();
    return peers.selectPeer(
        List.of(
            localPeers.stream().filter(peer -> !peer.equals(leader)).toList(),
            localPeers.stream().filter(peer -> peer.equals(leader)).toList(),
            remoteVoters.stream().filter(voter -> !leaders.contains(voter)).toList(),
            remoteVoters.stream().filter(leaders::contains).toList()));
  }

  private List<PublicKey> listResponsiveLocalPeers() {
    return directory.getLocalPeers().stream().filter(directory::isResponsive).toList();
  }

  private List<PublicKey> listRemoteVoters() {
    return ledger.getTopology().clusterIds().stream()
        .flatMap(clusterId -> directory.getVoters(clusterId).stream())
        .filter(voter -> !directory.isLocalPeer(voter))
        .filter(voter -> !voter.equals(directory.getIdentityKey()))
        .toList();
  }

  /** Returns whether the peers of {@link #selectPeer} keep failing, or there is none to ask. */
  boolean needsRetiredPeer(long consecutiveFailureCount) {
    return consecutiveFailureCount >= EntryBackfill.RETIRED_SOURCE_FAILURE_COUNT
        || (listResponsiveLocalPeers().isEmpty() && listRemoteVoters().isEmpty());
  }

  /** Returns a voter of a retired region for the next request, or null. */
  @Nullable PublicKey selectRetiredPeer(PeerSelector peers) {
    return hasCapacity() ? peers.selectPeer(List.of(directory.listRetiredSources())) : null;
  }

  /** Returns the ledger size at the latest retirement of a region; 0 if there was none. */
  long getRetiredSize() {
    return ledger.getClusters().stream()
        .filter(cluster -> cluster.getStatus() == ClusterStatus.RETIRED)
        .mapToLong(cluster -> cluster.getRetirementPosition() + 1)
        .reduce(0, Math::max);
  }

  boolean isLocal(PublicKey peer) {
    return directory.isLocalPeer(peer);
  }

  /**
   * Sends a request as {@link PeerSelector#sendRequest} does, and charges its response.
   *
   * @param sharerCount how many replicas divide the rate, because they fetch over the same links
   */
  <T> void sendRequest(
      PeerSelector peers,
      PublicKey peer,
      int sharerCount,
      SyncRequest request,
      Function<SyncResponse, T> verifier,
      Consumer<RequestOutcome<T>> onOutcome) {
    inFlightCount++;
    peers.sendRequest(
        peer,
        request,
        verifier,
        outcome -> {
          inFlightCount--;
          if (outcome instanceof RequestOutcome.Verified<T> verified) {
            recordReception(request);
            budget.charge(
                (int)
                    (verified.sizeBytes()
                        / throttle.getBytesPerSecond()
                        * MICROS_PER_SECOND
                        * sharerCount));
          }
          onOutcome.accept(outcome);
          scheduler.schedule(budget.getDelayNanos(), onCapacityAvailable);
        });
  }

  private void recordReception(SyncRequest request) {
    long endNanos = scheduler.getMonotonicNanos() + RECEPTION_TIMEOUT_NANOS;
    if (request instanceof SyncRequest.GetEntries) {
      entryReceptionEndNanos = endNanos;
    } else if (request instanceof SyncRequest.GetRunFilters) {
      filterReceptionEndNanos = endNanos;
    }
  }
}
