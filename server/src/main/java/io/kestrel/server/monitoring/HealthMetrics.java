package io.kestrel.server.monitoring;

import io.kestrel.core.health.Cause;
import io.kestrel.core.health.HealthStatus;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.support.PrometheusText;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The metrics of a {@link HealthStatus}. */
final class HealthMetrics {
  private static final double MILLION = 1e6;

  private HealthMetrics() {}

  static void addMetrics(PrometheusText text, HealthStatus health) {
    text.add(
        "kestrel_log_sync_seconds",
        "The median time until a vote state is durable, in the last 5 s.",
        health.diagnosis().syncMicros() / MILLION);
    text.add(
        "kestrel_event_loop_lag_seconds",
        "The longest delay of a timer in the last 10 s.",
        health.diagnosis().eventLoopLagMicros() / MILLION);
  }

  static void addVoterMetrics(PrometheusText text, OrderingStatus ordering, HealthStatus health) {
    text.add("kestrel_voters", "The voters of this cluster.", ordering.voterCount());
    text.add(
        "kestrel_quorum_margin",
        "The voters that vote, minus the quorum size.",
        health.countVotingVoters() - ordering.quorumSize());
    text.add(
        "kestrel_voter_round_trip_seconds",
        "The round trip to a voter, with the queues of both event loops.",
        "voter",
        mapVoters(health, HealthStatus.VoterHealth::roundTripMicros));
    text.add(
        "kestrel_voter_loss_ratio",
        "The retransmitted share of the packets to or from a voter.",
        "voter",
        mapVoters(health, HealthStatus.VoterHealth::lossPerMillion));
    text.add(
        "kestrel_voter_vote_delay_seconds",
        "The time that a voter's validation and sync add to its votes.",
        "voter",
        mapVoters(health, voter -> voter.diagnosis().voteDelayMicros()));
    text.addLabelSets(
        "kestrel_voter_problem",
        "The voters that have a problem, with its cause.",
        health.voters().stream()
            .filter(voter -> voter.diagnosis().cause() != Cause.NONE)
            .map(
                voter ->
                    Map.of("voter", voter.name(), "cause", voter.diagnosis().cause().getLabel()))
            .toList());
  }

  private static Map<String, Double> mapVoters(
      HealthStatus health, ToLongFunction<HealthStatus.VoterHealth> getMillionths) {
    Map<String, Double> samples = new LinkedHashMap<>();
    health
        .voters()
        .forEach(voter -> samples.put(voter.name(), getMillionths.applyAsLong(voter) / MILLION));
    return samples;
  }
}
