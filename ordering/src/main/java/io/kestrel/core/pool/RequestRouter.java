package io.kestrel.core.pool;

import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.pool.PendingRequest.Forwarding;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.CheckerSelection;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves requests around the cluster. The replica that receives them spreads a large bundle to every
 * voter, so that the leader sends no payload. It forwards a small one to the leader, which relays
 * it to its checkers. Either way they have checked a request before it is proposed. A request that
 * the leader leaves out is broadcast, and then every voter can see the omission.
 */
public final class RequestRouter {
  private static final int MAX_BUNDLE_BYTES = 256 << 10;

  /** Below this, a message to each voter costs more than the bytes that it saves the leader. */
  private static final int MIN_SPREAD_BYTES = 8 << 10;

  /** A request's wait for a batch at the default interval. */
  private static final long BASE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int LAGS_PER_WAIT = 3;

  private final PeerDirectory directory;
  private final int clusterId;
  private final LeaderLocator leaderLocator;
  private final CheckerSelection checkers;
  private final Network network;
  private final Scheduler scheduler;
  private final LongSupplier pacedIntervalNanos;
  private final LongSupplier relayIntervalNanos;
  private final BundleQueue relayQueue;
  private final BundleQueue uncheckedQueue;

  /** The suppliers give the time between batches, and the time for three bundles to the leader. */
  public RequestRouter(
      PeerDirectory directory,
      LeaderLocator leaderLocator,
      CheckerSelection checkers,
      LongSupplier pacedIntervalNanos,
      LongSupplier requestIntervalNanos,
      ReplicaSettings settings,
      Network network,
      Scheduler scheduler) {
    this.directory = directory;
    this.pacedIntervalNanos = pacedIntervalNanos;
    this.clusterId = settings.clusterId();
    this.leaderLocator = leaderLocator;
    this.checkers = checkers;
    this.network = network;
    this.scheduler = scheduler;
    relayIntervalNanos = () -> pacedIntervalNanos.getAsLong() / 3;
    relayQueue = new BundleQueue(scheduler, relayIntervalNanos, this::sendRelay);
    uncheckedQueue =
        new BundleQueue(
            scheduler,
            () -> requestIntervalNanos.getAsLong() / 3,
            requests -> sendFirstTime(requests, /* checked= */ false));
  }

  @Nullable PublicKey findLeader() {
    return leaderLocator.findLeader();
  }

  /** Sends the current leader those of {@code requests} that it is not known to hold. */
  void forwardToLeader(List<PendingRequest> requests) {
    PublicKey leader = leaderLocator.findLeader();
    if (leader == null) {
      return;
    }
    List<PendingRequest> forwarded = new ArrayList<>();
    List<PendingRequest> repeated = new ArrayList<>();
    for (PendingRequest pending : requests) {
      if (!pending.isHeldBy(leader)) {
        (pending.getForwarding() == Forwarding.NOT_SENT ? forwarded : repeated).add(pending);
        pending.advanceForwarding(Forwarding.SENT);
        pending.setInformedLeader(leader);
      }
    }
    if (leader.equals(directory.getIdentityKey())) {
      repeated.forEach(relayQueue::addRequest);
      forwarded.forEach(relayQueue::addRequest);
      return;
    }
    sendBundles(repeated, /* checked= */ true, /* spread= */ false, List.of(leader));
    if (!forwarded.isEmpty()) {
      sendFirstTime(forwarded, /* checked= */ true);
    }
  }

  /** Returns the usual time from a request's arrival at the leader to the end of its checks. */
  long getCheckDelayNanos() {
    return 2 * relayIntervalNanos.getAsLong();
  }

  /**
   * Returns how much longer a request may wait for a batch because the network is large or CPU is
   * short.
   */
  long getWaitToleranceNanos() {
    return getIntervalToleranceNanos() + LAGS_PER_WAIT * directory.getEventLoopLagNanos();
  }

  /** {@code machineDelayNanos} is what slow disks and late timers add to a commit. */
  AdmissionWindow.BaseDelays getBaseDelays(long machineDelayNanos) {
    return new AdmissionWindow.BaseDelays(
        getIntervalToleranceNanos(),
        Math.max(0, machineDelayNanos),
        directory.getEventLoopLagNanos() > 0);
  }

  private long getIntervalToleranceNanos() {
    return Math.max(
            directory.scaleInterval(BASE_WAIT_NANOS), pacedIntervalNanos.getAsLong() * 5 / 2)
        - BASE_WAIT_NANOS;
  }

  /** Returns whether another replica leads. */
  boolean isFollowing() {
    PublicKey leader = leaderLocator.findLeader();
    return leader != null && !leader.equals(directory.getIdentityKey());
  }

  /** Returns whether this follower checks requests before they are proposed. */
  boolean isCheckingAhead() {
    return checkers.isCheckingAhead(scheduler.getMonotonicNanos());
  }

  void forwardUnchecked(PendingRequest pending) {
    pending.setInformedLeader(leaderLocator.findLeader());
    uncheckedQueue.addRequest(pending);
  }

  /** Sends overdue requests to the leader, and to every voter if a client gave them to this one. */
  void resendOverdueRequests(List<PendingRequest> overdue) {
    forwardToLeader(overdue);
    List<PendingRequest> requests = new ArrayList<>();
    for (PendingRequest pending : overdue) {
      if (pending.isSubmittedHere() && pending.advanceForwarding(Forwarding.BROADCAST)) {
        requests.add(pending);
      }
    }
    broadcastRequests(requests);
  }

  void broadcastRequests(List<PendingRequest> requests) {
    sendBundles(requests, /* checked= */ true, /* spread= */ false, directory.getVoters(clusterId));
  }

  /** Called before a proposal, which makes a relay redundant if it carries all its requests. */
  void finishRelay(boolean allProposed) {
    if (allProposed) {
      relayQueue.clear();
    }
  }

  private void sendRelay(List<PendingRequest> requests) {
    sendBundles(
        requests,
        /* checked= */ true,
        /* spread= */ false,
        checkers.selectRelayReceivers(scheduler.getMonotonicNanos()));
  }

  private void sendFirstTime(List<PendingRequest> requests, boolean checked) {
    PublicKey leader = leaderLocator.findLeader();
    if (leader == null) {
      return;
    }
    boolean spread =
        requests.stream().mapToInt(pending -> pending.request.getSizeBytes()).sum()
            >= MIN_SPREAD_BYTES;
    List<PublicKey> receivers = new ArrayList<>();
    if (spread) {
      receivers.addAll(directory.getVoters(clusterId));
      receivers.removeIf(voter -> voter.equals(leader) || !directory.isResponsive(voter));
    }
    // The leader comes last, so that its proposal does not overtake the bundle.
    receivers.add(leader);
    sendBundles(requests, checked, spread, receivers);
  }

  private void sendBundles(
      List<PendingRequest> requests, boolean checked, boolean spread, List<PublicKey> receivers) {
    int start = 0;
    while (start < requests.size()) {
      int end = start;
      int sizeBytes = 0;
      while (end < requests.size() && sizeBytes < MAX_BUNDLE_BYTES) {
        sizeBytes += requests.get(end++).request.getSizeBytes();
      }
      List<PendingRequest> part = requests.subList(start, end);
      RequestBundle bundle =
          new RequestBundle(
              part.stream().map(pending -> pending.request).toList(), checked, spread);
      byte[] message = bundle.toBytes();
      for (PublicKey receiver : receivers) {
        if (!receiver.equals(directory.getIdentityKey())) {
          network.send(receiver, Topic.REQUESTS, message);
        }
      }
      start = end;
    }
  }
}
