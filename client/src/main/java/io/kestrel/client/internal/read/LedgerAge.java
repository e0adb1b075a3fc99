package io.kestrel.client.internal.read;

import io.kestrel.client.internal.session.ClusterSession;
import java.time.Duration;
import java.util.Comparator;

/** Tracks when the ledger of a connection's reads was last known to be the whole ledger. */
final class LedgerAge {
  /** A time that holds for one answer holds for all later ones, since reads never go backward. */
  private long completeMillis;

  void recordCurrentRead(long startMillis) {
    completeMillis = startMillis;
  }

  /** The age counts from the (f + 1)-th latest time at which a voter's ledger was no longer. */
  Duration computeAge(ClusterSession session, long ledgerSize, long nowMillis) {
    session.getLinks().stream()
        .map(link -> link.findClaimedMillis(ledgerSize))
        .sorted(Comparator.reverseOrder())
        .skip(session.getConfiguration().getFaultTolerance())
        .findFirst()
        .ifPresent(claimedMillis -> completeMillis = Math.max(completeMillis, claimedMillis));
    return Duration.ofMillis(Math.max(0, nowMillis - completeMillis));
  }
}
