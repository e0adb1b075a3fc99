package io.kestrel.core.execution.snapshot;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells a leader which snapshot its followers are about to install. Its own polls would find their
 * offers only after that, when its next proposal may already import heights below the snapshot.
 * Used on the execution stage.
 *
 * <p>A notice is a request for the offers after that snapshot. It proves nothing, and only makes
 * the leader postpone its proposals.
 */
public final class DownloadNotices {
  /** Covers the installation, and the leader's next poll of its followers. */
  private static final int LIFETIME_TICK_COUNT = 6;

  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Notice(long sequence, long expiryTick) {}

  private final KnownPeers directory;
  private final SyncClient client;
  private final Map<PublicKey, Notice> noticesByVoter = new HashMap<>();
  private long tick;
  private long lastSentTick = -1;

  public DownloadNotices(KnownPeers directory, SyncClient client) {
    this.directory = directory;
    this.client = client;
  }

  void onTick() {
    tick++;
    noticesByVoter.values().removeIf(notice -> notice.expiryTick() <= tick);
  }

  /** Sends the leader at most one notice per tick. */
  void sendNotice(long sequence) {
    PublicKey leader = directory.getSnapshot().leader();
    if (leader != null && !isLeading() && lastSentTick < tick) {
      lastSentTick = tick;
      client.sendRequest(
          leader,
          Topic.SYNC,
          new SyncRequest.GetOffer(sequence),
          REQUEST_TIMEOUT_NANOS,
          response -> response,
          _ -> {});
    }
  }

  /** Ignores all senders but the voters of the own cluster. */
  void recordNotice(PublicKey sender, long sequence) {
    if (listOwnVoters().contains(sender)) {
      noticesByVoter.put(sender, new Notice(sequence, tick + LIFETIME_TICK_COUNT));
    }
  }

  /** Returns whether this replica leads, and f + 1 voters have named a later snapshot. */
  boolean areFollowersAheadOf(long sequence) {
    long aheadCount =
        noticesByVoter.values().stream().filter(notice -> notice.sequence() > sequence).count();
    return aheadCount > 0
        && isLeading()
        && aheadCount > Configuration.computeFaultTolerance(listOwnVoters().size());
  }

  private boolean isLeading() {
    return directory.getIdentityKey().equals(directory.getSnapshot().leader());
  }

  private List<PublicKey> listOwnVoters() {
    return directory.getVoters(directory.getOwnClusterId());
  }
}
