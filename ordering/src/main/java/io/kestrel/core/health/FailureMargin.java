package io.kestrel.core.health;

import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How many more voters a region can lose together with their disks. The readiness probe, the
 * metrics, {@code kestrel status} and the dashboard all derive their answer from it.
 *
 * @param value the voters that vote and hold the history, minus the quorum size
 * @param incompleteNames the voters whose last report was that they lack history
 */
public record FailureMargin(int value, List<String> incompleteNames) {
  /** What is known about one voter. */
  public record Voter(String name, boolean voting, boolean lacksHistory) {}

  /** {@code voters} lists every voter of the region, also those that are down. */
  public static FailureMargin compute(List<Voter> voters) {
    long intactCount =
        voters.stream().filter(voter -> voter.voting() && !voter.lacksHistory()).count();
    int quorumSize = voters.size() - Configuration.computeFaultTolerance(voters.size());
    return new FailureMargin(
        (int) intactCount - quorumSize,
        voters.stream().filter(Voter::lacksHistory).map(Voter::name).toList());
  }

  /**
   * Returns why no further disk may be lost, or null. A region that accepts writes and has no such
   * risk stores its history on 2f + 1 voters, so f + 1 copies survive the next loss.
   */
  public @Nullable String findHistoryRisk() {
    return value > 0 || incompleteNames.isEmpty()
        ? null
        : "keep every disk: quorum_margin=%d, and the history of voters=%s is incomplete"
            .formatted(value, incompleteNames);
  }
}
