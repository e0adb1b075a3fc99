package io.kestrel.core.health;

import java.util.List;

/**
 * One replica's view of itself and of its cluster's voters.
 *
 * @param voters includes the replica itself if it is a voter
 * @param lastSlowSecond the detail of the latest {@code slow_second} event, or empty
 * @param mismatchedPeers the names of the peers that have another version of the peer protocol
 */
public record HealthStatus(
    Diagnosis diagnosis,
    List<VoterHealth> voters,
    String lastSlowSecond,
    List<String> mismatchedPeers) {
  /** A voter's own diagnosis, and the measurements of the connection to it. */
  public record VoterHealth(
      String name, Diagnosis diagnosis, long roundTripMicros, long lossPerMillion) {}

  public FailureMargin computeFailureMargin() {
    return FailureMargin.compute(
        voters.stream()
            .map(
                voter ->
                    new FailureMargin.Voter(
                        voter.name(), voter.diagnosis().voting(), voter.diagnosis().lacksHistory()))
            .toList());
  }
}
