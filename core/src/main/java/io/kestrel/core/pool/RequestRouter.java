package io.kestrel.core.pool;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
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
  private static final int MIN_SPREAD_BYTES = 384;

  /** The same limit while cores are short, when only the checkers have a use for an early copy. */
  private static final int MIN_CONTENDED_SPREAD_BYTES = 8 << 10;

  /** A request's wait for a batch in a small network whose replicas are short of cores. */
  private static final long BASE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final PeerDirectory directory;
  private final int clusterId;
  private final LeaderLocator leaderLocator;
  private final CheckerSelection checkers;
  private final Network network;
  private final Scheduler scheduler;
  private final LongSupplier relayIntervalNanos;
  private final BundleQueue relayQueue;
  private final BundleQueue uncheckedQueue;

  /** {@code pacedIntervalNanos} gives the current time between batches. */
  public RequestRouter(
      PeerDirectory directory,
      LeaderLocator leaderLocator,
      CheckerSelection checkers,
      LongSupplier pacedIntervalNanos,
      ReplicaSettings settings,
      Network network,
      Scheduler scheduler) {
    this.directory = directory;
    this.clusterId = settings.clusterId();
    this.leaderLocator = leaderLocator;
    this.checkers = checkers;
    this.network = network;
    this.scheduler = scheduler;
    long intervalNanos = settings.batchIntervalNanos();
    relayIntervalNanos = () -> pacedIntervalNanos.getAsLong() / 3;
    relayQueue = new BundleQueue(scheduler, relayIntervalNanos, this::sendRelay);
    uncheckedQueue =
        new BundleQueue(
            scheduler,
            () -> directory.scaleInterval(intervalNanos) / 3,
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
    List<Request> forwarded = new ArrayList<>();
    boolean repeated = false;
    for (PendingRequest pending : requests) {
      if (!leader.equals(pending.informedLeader)) {
        repeated |= pending.forwarded;
        pending.forwarded = true;
        pending.informedLeader = leader;
        forwarded.add(pending.request);
      }
    }
    if (leader.equals(directory.getIdentityKey())) {
      forwarded.forEach(relayQueue::addRequest);
    } else if (repeated) {
      sendBundles(new RequestBundle(forwarded, /* checked= */ true), List.of(leader));
    } else {
      sendFirstTime(forwarded, /* checked= */ true);
    }
  }

  /** Returns the usual time from a request's arrival at the leader to the end of its checks. */
  long getCheckDelayNanos() {
    return 2 * relayIntervalNanos.getAsLong();
  }

  /** Returns how much longer a request may wait for a batch because the network is large. */
  long getWaitToleranceNanos() {
    return directory.scaleInterval(BASE_WAIT_NANOS) - BASE_WAIT_NANOS;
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
    pending.informedLeader = leaderLocator.findLeader();
    pending.forwarded = true;
    uncheckedQueue.addRequest(pending.request);
  }

  /** Sends overdue requests to the leader, and to every voter if a client gave them to this one. */
  void resendOverdueRequests(List<PendingRequest> overdue) {
    forwardToLeader(overdue);
    List<Request> requests = new ArrayList<>();
    for (PendingRequest pending : overdue) {
      if (pending.submittedHere && !pending.broadcast) {
        pending.broadcast = true;
        requests.add(pending.request);
      }
    }
    sendBundles(new RequestBundle(requests, /* checked= */ true), directory.getVoters(clusterId));
  }

  /** Drops the queued relay: a proposal is about to carry those requests. */
  void cancelRelay() {
    relayQueue.clear();
  }

  private void sendRelay(List<Request> requests) {
    sendBundles(
        new RequestBundle(requests, /* checked= */ true),
        checkers.selectRelayReceivers(scheduler.getMonotonicNanos()));
  }

  private void sendFirstTime(List<Request> requests, boolean checked) {
    PublicKey leader = leaderLocator.findLeader();
    if (leader == null) {
      return;
    }
    int minSpreadBytes = checkers.hasIdleCores() ? MIN_SPREAD_BYTES : MIN_CONTENDED_SPREAD_BYTES;
    boolean spread = requests.stream().mapToInt(Request::getSizeBytes).sum() >= minSpreadBytes;
    List<PublicKey> receivers = new ArrayList<>();
    if (spread) {
      receivers.addAll(directory.getVoters(clusterId));
      receivers.removeIf(voter -> voter.equals(leader) || !directory.isResponsive(voter));
    }
    // The leader comes last, so that its proposal does not overtake the bundle.
    receivers.add(leader);
    sendBundles(new RequestBundle(requests, checked, spread), receivers);
  }

  private void sendBundles(RequestBundle whole, List<PublicKey> receivers) {
    List<Request> requests = whole.requests();
    int start = 0;
    while (start < requests.size()) {
      int end = start;
      int sizeBytes = 0;
      while (end < requests.size() && sizeBytes < MAX_BUNDLE_BYTES) {
        sizeBytes += requests.get(end++).getSizeBytes();
      }
      RequestBundle bundle =
          new RequestBundle(requests.subList(start, end), whole.checked(), whole.spread());
      byte[] message = new ByteWriter(sizeBytes + 8).write(bundle).toByteArray();
      for (PublicKey receiver : receivers) {
        if (!receiver.equals(directory.getIdentityKey())) {
          network.send(receiver, Topic.REQUESTS, message);
        }
      }
      start = end;
    }
  }
}
