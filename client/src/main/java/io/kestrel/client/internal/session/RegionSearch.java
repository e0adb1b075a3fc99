package io.kestrel.client.internal.session;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sessions to all regions but the home, for a new connection whose home is unknown or takes no
 * writes. Only a region that commits is sure to know every addition and retirement, and a
 * short-lived client has no time to try the regions in turn. A connection searches at most once.
 */
final class RegionSearch {
  private static final Failure UNNEEDED =
      Failures.create(ErrorCode.UNREACHABLE, "the search has closed the region's session");

  private final IntFunction<ClusterSession> sessionOpener;
  private final Map<Integer, ClusterSession> sessions = new TreeMap<>();
  private int tickCount;
  private boolean isFinished;

  RegionSearch(IntFunction<ClusterSession> sessionOpener) {
    this.sessionOpener = sessionOpener;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns how often {@link #keepOpen} has run. */
  int getTickCount() {
    return tickCount;
  }

  Collection<ClusterSession> getSessions() {
    return sessions.values();
  }

  /** Opens a session to each of {@code clusterIds}, and closes the others. Runs once per tick. */
  void keepOpen(List<Integer> clusterIds) {
    tickCount++;
    closeSessionsExcept(clusterIds);
    clusterIds.forEach(clusterId -> sessions.computeIfAbsent(clusterId, sessionOpener::apply));
  }

  /** Returns the session that is likeliest to prove the current topology. */
  @Nullable ClusterSession findBestSession() {
    return sessions.values().stream()
        .max(
            Comparator.comparing(ClusterSession::isWritable)
                .thenComparing(ClusterSession::isReadable)
                .thenComparingLong(
                    session -> session.computeLowerBound(ReplicaState::getNetworkEpoch)))
        .orElse(null);
  }

  /** Returns a cluster's session, if any, which the caller then has to close. */
  @Nullable ClusterSession releaseSession(int clusterId) {
    return sessions.remove(clusterId);
  }

  /** Closes the sessions that were not released. */
  void finish() {
    isFinished = true;
    closeSessionsExcept(List.of());
  }

  private void closeSessionsExcept(List<Integer> clusterIds) {
    for (ClusterSession session : List.copyOf(sessions.values())) {
      if (!clusterIds.contains(session.getClusterId())) {
        sessions.remove(session.getClusterId());
        session.close(UNNEEDED);
      }
    }
  }
}
