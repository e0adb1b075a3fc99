package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This replica's subscriptions to one chain. The regular one follows from its rank. A backup is
 * added when batches come late, from whichever peer had them, which may be in a third cluster; it
 * ends when a preferred route is as fast again. A subscription that is not renewed runs to the end
 * of its lease, so a change of sender or receiver leaves no gap.
 */
final class ChainSubscriptions {
  private static final long RENEWAL_NANOS = BatchPublisher.LEASE_NANOS / 4;
  private static final long IDLE_RENEWAL_NANOS = BatchPublisher.LEASE_NANOS / 2;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SENDER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);
  private static final long MAX_SENDER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);
  private static final int MIN_WINDOW_BATCH_COUNT = 4;

  /**
   * A backup outlasts a failed route by this long, or a liar could repeat the delay every window.
   */
  static final long BACKUP_HOLD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The same for a route that only at times leaves a gap, or makes a cut wait. */
  private static final long SHORT_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int clusterId;
  private final ChainRoles roles;
  private final CongestionDetector congestion;
  private final PeerDirectory directory;
  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final LeaderPreference leaderPreference = new LeaderPreference();
  private final RouteScore senderScore = new RouteScore();
  private final RouteScore backupScore = new RouteScore();
  private final RouteScore preferredScore = new RouteScore();
  private @Nullable PublicKey sender;
  private @Nullable PublicKey previousSender;
  private @Nullable PublicKey backup;
  private boolean receiving;
  private boolean senderLeads;
  private boolean chainStalled;
  private boolean backupFromCoordinator;
  private int senderAttempt;
  private int coordinatorAttempt;
  private long senderTimeoutNanos = SENDER_TIMEOUT_NANOS;
  private long senderStartNanos;
  private long renewalNanos = Long.MIN_VALUE;
  private long windowEndNanos = Long.MIN_VALUE;
  private long coordinatorChangeNanos = Long.MIN_VALUE;
  private long lastGapNanos = Long.MIN_VALUE;
  private long windowStartHeight;
  private long backupHoldEndNanos = Long.MIN_VALUE;

  ChainSubscriptions(
      int clusterId,
      ChainRoles roles,
      CongestionDetector congestion,
      PeerDirectory directory,
      Environment environment) {
    this.clusterId = clusterId;
    this.roles = roles;
    this.congestion = congestion;
    this.directory = directory;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
  }

  /** Returns whether {@code peer} is the sender, or the one whose lease may still run. */
  boolean isRecentSender(PublicKey peer) {
    return peer.equals(sender) || peer.equals(previousSender);
  }

  /** Scores a copy of a batch that arrived no later, or barely later, than the first copy. */
  void recordTimelyCopy(PublicKey peer, ExchangeMessage.Delivery delivery, long height) {
    if (delivery == ExchangeMessage.Delivery.SPREAD) {
      if (backup != null && isPreferredToBackup(peer, backup)) {
        preferredScore.recordTimely(height);
      }
    } else if (delivery == ExchangeMessage.Delivery.SUBSCRIPTION
        && peer.equals(sender)
        && receiving) {
      senderScore.recordTimely(height);
      preferredScore.recordTimely(height);
    } else if (delivery == ExchangeMessage.Delivery.SUBSCRIPTION && peer.equals(backup)) {
      backupScore.recordTimely(height);
    }
  }

  /**
   * Subscribes to {@code source}, which had a batch that did not arrive in time. A remote source
   * replaces a local backup, since no local peer had that batch.
   */
  void addBackup(PublicKey source, long height, long nowNanos) {
    boolean isNeeded =
        backup == null || (directory.isLocalPeer(backup) && !directory.isLocalPeer(source));
    if (isNeeded && !(receiving && source.equals(sender))) {
      startBackup(source, height, nowNanos);
    }
  }

  /** Notes a fetch of skipped batches. One gap may be a change of relay; several need a backup. */
  void recordGap(PublicKey source, long height, long nowNanos) {
    if (nowNanos < lastGapNanos + SHORT_HOLD_NANOS) {
      addBackup(source, height, nowNanos);
      holdBackupBriefly(nowNanos);
    }
    lastGapNanos = nowNanos;
  }

  /**
   * Makes a voter of the coordinator the backup. It passes on each batch before the cut that covers
   * it, so no cut waits for this chain. If cuts still wait, another voter follows.
   */
  void addCoordinatorBackup(int coordinatorId, long height, long nowNanos) {
    boolean justAdded = backup != null && nowNanos < coordinatorChangeNanos;
    if (!justAdded) {
      PublicKey source = roles.selectSender(coordinatorId, coordinatorAttempt++);
      if (source != null) {
        startBackup(source, height, nowNanos);
        backupFromCoordinator = true;
        coordinatorChangeNanos = nowNanos + WINDOW_NANOS;
        holdBackupBriefly(nowNanos);
      }
    }
  }

  /** Ends the subscriptions to {@code peer}, which has failed or is cold. */
  void onPeerFailed(PublicKey peer) {
    if (peer.equals(backup)) {
      backup = null;
    }
    if (peer.equals(sender)) {
      replaceSender();
    }
  }

  void maintain(Chain chain, int rank, boolean idle, long nowNanos) {
    boolean receives = roles.isReceiver(rank);
    boolean watches = !roles.isOwnChain() && rank <= roles.getWatcherCount();
    if (receives != receiving) {
      receiving = receives;
      renewalNanos = nowNanos;
      startWindow(chain.getHeight(), nowNanos);
    }
    if (backup != null && congestion.isCongested(backup)) {
      backup = null;
    }
    if (congestion.isOwnLinkCongested()) {
      // Another sender would be as late, and its stream would overlap this one's.
      senderStartNanos = nowNanos;
      startWindow(chain.getHeight(), nowNanos);
    }
    if (nowNanos >= windowEndNanos) {
      evaluateRoutes(chain.getHeight() - windowStartHeight, nowNanos);
      startWindow(chain.getHeight(), nowNanos);
    }
    if (receives || watches) {
      maintainSender(chain, rank, nowNanos);
    } else {
      sender = null;
    }
    if (nowNanos >= renewalNanos) {
      renewalNanos = nowNanos + (idle ? IDLE_RENEWAL_NANOS : RENEWAL_NANOS);
      subscribe(sender, receiving ? roles.getContent() : Content.NOTHING);
      subscribe(backup, Content.BATCHES);
    }
  }

  private void maintainSender(Chain chain, int rank, long nowNanos) {
    // Chains have heartbeats, so one that does not grow has a faulty sender or has lost its quorum.
    long lastArrivalNanos = chain.getLastLink().getArrivalNanos();
    if (sender != null
        && nowNanos - Math.max(senderStartNanos, lastArrivalNanos) > senderTimeoutNanos) {
      senderTimeoutNanos =
          Math.min(senderTimeoutNanos + SENDER_TIMEOUT_NANOS / 8, MAX_SENDER_TIMEOUT_NANOS);
      // A stall may not be the leader's fault, so it is skipped only until the chain grows.
      chainStalled = true;
      rotateSender();
    } else if (lastArrivalNanos > senderStartNanos) {
      chainStalled = false;
      senderTimeoutNanos = SENDER_TIMEOUT_NANOS;
    }
    List<PublicKey> relays = directory.getRelays(clusterId);
    PublicKey leader = chain.getTip().getExpectedLeader();
    senderLeads =
        rank == 0
            && !chainStalled
            && !roles.isOwnChain()
            && relays.contains(leader)
            && leaderPreference.isPreferred(leader, nowNanos);
    if (sender == null || !relays.contains(sender) || sender.equals(leader) != senderLeads) {
      previousSender = sender == null ? previousSender : sender;
      sender =
          senderLeads
              ? leader
              : roles.selectSender(
                  relays.stream().filter(relay -> !relay.equals(leader)).toList(), senderAttempt);
      senderStartNanos = nowNanos;
      renewalNanos = nowNanos;
      startWindow(chain.getHeight(), nowNanos);
    }
  }

  private void evaluateRoutes(long batchCount, long nowNanos) {
    if (batchCount < MIN_WINDOW_BATCH_COUNT) {
      return;
    }
    if (receiving && senderScore.getTimelyCount() < batchCount / 2) {
      replaceSender();
    }
    if (backup != null) {
      evaluateBackup(batchCount, nowNanos);
    }
  }

  private void evaluateBackup(long batchCount, long nowNanos) {
    int preferredCount = preferredScore.getTimelyCount();
    boolean preferredIsFast = preferredCount >= batchCount * 9 / 10;
    if (preferredCount < batchCount / 2) {
      backupHoldEndNanos = nowNanos + BACKUP_HOLD_NANOS;
    } else if (backupFromCoordinator && !preferredIsFast) {
      holdBackupBriefly(nowNanos);
    }
    // The coordinator's copy only has to precede its cut, so it may well be the later one. So may
    // any backup while the preferred route works, or a liar could end the hold with one window.
    boolean backupIsSlow =
        !backupFromCoordinator && !preferredIsFast && backupScore.getTimelyCount() < batchCount / 2;
    // A voter's preferred route for its own chain is the agreement itself, so it tries that again.
    if (roles.isOwnChain() || backupIsSlow || (preferredIsFast && nowNanos >= backupHoldEndNanos)) {
      backup = null;
    }
  }

  private boolean isPreferredToBackup(PublicKey localPeer, PublicKey backupSource) {
    return directory.isLocalPeer(backupSource)
        || roles.computeRank(localPeer) < roles.computeRank(directory.getIdentityKey());
  }

  private void startBackup(PublicKey source, long height, long nowNanos) {
    if (congestion.isCongested(source)) {
      return;
    }
    diagnostics.countEvent("backup_subscription_started");
    backup = source;
    backupFromCoordinator = false;
    subscribe(source, Content.BATCHES);
    startWindow(height, nowNanos);
  }

  private void holdBackupBriefly(long nowNanos) {
    backupHoldEndNanos = Math.max(backupHoldEndNanos, nowNanos + SHORT_HOLD_NANOS);
  }

  private void replaceSender() {
    if (senderLeads && sender != null) {
      leaderPreference.recordFailure(sender, scheduler.getMonotonicNanos());
    }
    rotateSender();
  }

  private void rotateSender() {
    diagnostics.countEvent("batch_sender_replaced");
    previousSender = sender;
    sender = null;
    senderAttempt++;
  }

  private void startWindow(long height, long nowNanos) {
    windowEndNanos = nowNanos + WINDOW_NANOS;
    windowStartHeight = height;
    senderScore.startWindow(height);
    backupScore.startWindow(height);
    preferredScore.startWindow(height);
  }

  private void subscribe(@Nullable PublicKey peer, Content content) {
    if (peer != null) {
      network.send(
          peer,
          Topic.EXCHANGE,
          new ExchangeMessage.Subscribe(clusterId, content, congestion.createTimestamp())
              .toBytes());
    }
  }
}
