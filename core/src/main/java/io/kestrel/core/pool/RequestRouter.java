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
 * Moves requests around the cluster. The replica that receives one forwards it to the leader, which
 * relays it to its checkers in bundles so that they have checked it before it is proposed. A
 * request that the leader leaves out is broadcast, and then every voter can see the omission.
 */
public final class RequestRouter {
  private static final int MAX_BUNDLE_BYTES = 256 << 10;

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
            scheduler, () -> directory.scaleInterval(intervalNanos) / 8, this::sendUnchecked);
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
    for (PendingRequest pending : requests) {
      if (!leader.equals(pending.informedLeader)) {
        pending.informedLeader = leader;
        forwarded.add(pending.request);
      }
    }
    if (leader.equals(directory.getIdentityKey())) {
      forwarded.forEach(relayQueue::addRequest);
    } else {
      sendBundles(forwarded, List.of(leader), /* checked= */ true);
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

  void forwardUnchecked(PendingRequest pending) {
    pending.informedLeader = leaderLocator.findLeader();
    uncheckedQueue.addRequest(pending.request);
  }

  /** Sends overdue requests to the leader, and to every voter if a client gave them to this one. */
  void escalate(List<PendingRequest> overdue) {
    forwardToLeader(overdue);
    List<Request> requests = new ArrayList<>();
    for (PendingRequest pending : overdue) {
      if (pending.submittedHere && !pending.broadcast) {
        pending.broadcast = true;
        requests.add(pending.request);
      }
    }
    sendBundles(requests, directory.getVoters(clusterId), /* checked= */ true);
  }

  /** Drops the queued relay: a proposal is about to carry those requests. */
  void cancelRelay() {
    relayQueue.clear();
  }

  private void sendRelay(List<Request> requests) {
    sendBundles(
        requests,
        checkers.selectRelayReceivers(scheduler.getMonotonicNanos()),
        /* checked= */ true);
  }

  private void sendUnchecked(List<Request> requests) {
    PublicKey leader = leaderLocator.findLeader();
    if (leader != null) {
      sendBundles(requests, List.of(leader), /* checked= */ false);
    }
  }

  private void sendBundles(List<Request> requests, List<PublicKey> receivers, boolean checked) {
    int start = 0;
    while (start < requests.size()) {
      int end = start;
      int sizeBytes = 0;
      while (end < requests.size() && sizeBytes < MAX_BUNDLE_BYTES) {
        sizeBytes += requests.get(end++).getSizeBytes();
      }
      RequestBundle bundle = new RequestBundle(requests.subList(start, end), checked);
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
