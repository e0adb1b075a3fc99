package io.kestrel.core.exchange;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells which local voters are deprioritized: their process has just started, so it is catching up
 * and its code is not compiled yet. That is relative to the median uptime, so a cluster that starts
 * as a whole is warm, and liars can deprioritize no voter that is as old as the correct ones. A
 * voter is also deprioritized while it lags behind, and before it stops.
 */
final class WarmUpTracker {
  private static final long WARM_UP_MILLIS = 30_000;
  private static final long REPORT_TIMEOUT_MILLIS = 1_000;

  private final int ownClusterId;
  private final PeerDirectory directory;
  private final LagTracker lag;
  private final Scheduler scheduler;
  private final long startNanos;

  /** When each peer started, in milliseconds after this replica did. */
  private final Map<PublicKey, Long> startMillisByPeer = new HashMap<>();

  /** The replicas that are about to stop, or that report being deprioritized for another reason. */
  private final Set<PublicKey> declaredDeprioritized = new HashSet<>();

  private long warmUptimeMillis;

  WarmUpTracker(int ownClusterId, PeerDirectory directory, LagTracker lag, Scheduler scheduler) {
    this.lag = lag;
    this.ownClusterId = ownClusterId;
    this.directory = directory;
    this.scheduler = scheduler;
    this.startNanos = scheduler.getMonotonicNanos();
    startMillisByPeer.put(directory.getIdentityKey(), 0L);
  }

  long getUptimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos() - startNanos);
  }

  void recordUptime(PublicKey localPeer, long uptimeMillis) {
    startMillisByPeer.put(localPeer, getUptimeMillis() - Math.min(uptimeMillis, Integer.MAX_VALUE));
    List<PublicKey> voters = directory.getVoters(ownClusterId);
    long[] uptimes = new long[voters.size()];
    for (int index = 0; index < uptimes.length; index++) {
      uptimes[index] = getUptimeMillis(voters.get(index));
    }
    Arrays.sort(uptimes);
    if (uptimes.length > 0) {
      warmUptimeMillis = Math.min(WARM_UP_MILLIS, uptimes[uptimes.length / 2] / 2);
    }
  }

  void recordDeclaration(PublicKey localReplica, boolean deprioritized) {
    if (deprioritized) {
      declaredDeprioritized.add(localReplica);
    } else {
      declaredDeprioritized.remove(localReplica);
    }
  }

  boolean isDeprioritized(PublicKey localReplica) {
    return declaredDeprioritized.contains(localReplica)
        || getUptimeMillis(localReplica) < warmUptimeMillis
        || (localReplica.equals(directory.getIdentityKey())
            ? lag.isLagging()
            : lag.isPeerLagging(localReplica));
  }

  /** Returns whether this replica has just started, and has yet to hear from most voters. */
  boolean isAwaitingReports() {
    List<PublicKey> voters = directory.getVoters(ownClusterId);
    return getUptimeMillis() < REPORT_TIMEOUT_MILLIS
        && voters.stream().filter(startMillisByPeer::containsKey).count() <= voters.size() / 2;
  }

  void forgetUnknownPeers() {
    startMillisByPeer
        .keySet()
        .removeIf(peer -> !directory.isLocalPeer(peer) && !peer.equals(directory.getIdentityKey()));
    declaredDeprioritized.retainAll(startMillisByPeer.keySet());
  }

  private long getUptimeMillis(PublicKey localReplica) {
    Long startMillis = startMillisByPeer.get(localReplica);
    return startMillis == null ? 0 : getUptimeMillis() - startMillis;
  }
}
