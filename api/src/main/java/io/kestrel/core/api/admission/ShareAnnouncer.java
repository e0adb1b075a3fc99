package io.kestrel.core.api.admission;

import io.kestrel.core.api.call.Outbox;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.Share;
import io.kestrel.protocol.transfer.RequestCost;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Sends the share to the sessions that have come close to it during the current overload. No other
 * session gets a frame, and none gets one while the share is stable.
 */
final class ShareAnnouncer {
  /** A change by this factor is sent at once. */
  private static final double URGENT_CHANGE_FACTOR = 2;

  /** A change by this factor is sent when the session submits. */
  private static final double MIN_CHANGE_FACTOR = 1.2;

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A client that follows its share has received it after this time. */
  static final long REACTION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final class Announcement {
    final long firstNanos;
    long lastNanos;
    long share;

    Announcement(long firstNanos) {
      this.firstNanos = firstNanos;
    }
  }

  private final SharePolicy policy;
  private final Map<Outbox, Announcement> announcements = new LinkedHashMap<>();

  ShareAnnouncer(SharePolicy policy) {
    this.policy = policy;
  }

  /** Called for each Submit of a session that accepts shares, while one is in force. */
  void announceOnSubmit(Outbox outbox, long share, boolean isNearShare, long nowNanos) {
    Announcement announcement = announcements.get(outbox);
    if (announcement == null && isNearShare) {
      announcement = new Announcement(nowNanos);
      announcements.put(outbox, announcement);
      sendShare(outbox, announcement, share, nowNanos);
    } else if (announcement != null
        && nowNanos - announcement.lastNanos >= MIN_INTERVAL_NANOS
        && differsBy(announcement.share, share, MIN_CHANGE_FACTOR)) {
      sendShare(outbox, announcement, share, nowNanos);
    }
  }

  boolean hasHadTimeToReact(Outbox outbox, long nowNanos) {
    Announcement announcement = announcements.get(outbox);
    return announcement != null && nowNanos - announcement.firstNanos >= REACTION_NANOS;
  }

  void announceChange(long share, long nowNanos) {
    announcements.keySet().removeIf(Outbox::isClosed);
    announcements.forEach(
        (outbox, announcement) -> {
          if (nowNanos - announcement.lastNanos >= MIN_INTERVAL_NANOS
              && differsBy(announcement.share, share, URGENT_CHANGE_FACTOR)) {
            sendShare(outbox, announcement, share, nowNanos);
          }
        });
  }

  void announceEnd() {
    for (Outbox outbox : announcements.keySet()) {
      outbox.send(ServerFrame.newBuilder().setShare(Share.getDefaultInstance()));
    }
    announcements.clear();
  }

  private void sendShare(Outbox outbox, Announcement announcement, long share, long nowNanos) {
    announcement.share = share;
    announcement.lastNanos = nowNanos;
    outbox.send(ServerFrame.newBuilder().setShare(policy.createFrame(share)));
  }

  /** A bank may exceed its share by one request, so a fraction of one matters little. */
  private static boolean differsBy(long first, long second, double factor) {
    return Math.max(first, second) + RequestCost.SIGNATURE_COST
        >= factor * (Math.min(first, second) + RequestCost.SIGNATURE_COST);
  }
}
