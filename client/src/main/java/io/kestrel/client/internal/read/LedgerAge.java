package io.kestrel.client.internal.read;

import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.protocol.api.ReplicaState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Tracks when the ledger of a connection's reads was last known to be the whole ledger. */
final class LedgerAge {
  /** Each voter's claim with the latest time. It stays true when the voter fails. */
  private final Map<ReplicaLink, ReplicaState> latestClaims = new HashMap<>();

  /** Later claims may be of a longer ledger than the first answer. */
  private final Map<ReplicaLink, ReplicaState> firstClaims = new HashMap<>();

  /** A time that holds for one answer holds for all later ones, since reads never go backward. */
  private long completeMillis;

  void recordClaims(ClusterSession session) {
    latestClaims.keySet().retainAll(session.getLinks());
    firstClaims.keySet().retainAll(latestClaims.keySet());
    for (ReplicaLink link : session.getLinks()) {
      ReplicaState state = link.getState();
      if (state != null) {
        firstClaims.putIfAbsent(link, state);
        latestClaims.merge(
            link,
            state,
            (known, pushed) ->
                pushed.getExecutedTimeMillis() > known.getExecutedTimeMillis() ? pushed : known);
      }
    }
  }

  void recordCurrentRead(long startMillis) {
    completeMillis = startMillis;
  }

  /** The age counts from the (f + 1)-th latest time at which a voter's ledger was no longer. */
  Duration computeAge(ClusterSession session, long ledgerSize, long nowMillis) {
    recordClaims(session);
    session.getLinks().stream()
        .map(link -> findClaimedMillis(link, ledgerSize))
        .sorted(Comparator.reverseOrder())
        .skip(session.getConfiguration().getFaultTolerance())
        .findFirst()
        .ifPresent(claimedMillis -> completeMillis = Math.max(completeMillis, claimedMillis));
    return Duration.ofMillis(Math.max(0, nowMillis - completeMillis));
  }

  private long findClaimedMillis(ReplicaLink link, long ledgerSize) {
    return Stream.of(firstClaims.get(link), latestClaims.get(link), link.getState())
        .filter(Objects::nonNull)
        .filter(state -> state.getLedgerSize() <= ledgerSize)
        .mapToLong(ReplicaState::getExecutedTimeMillis)
        .max()
        .orElse(0);
  }
}
