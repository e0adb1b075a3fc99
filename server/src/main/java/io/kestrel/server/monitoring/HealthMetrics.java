package io.kestrel.server.monitoring;

import io.kestrel.core.health.Cause;
import io.kestrel.core.health.FailureMargin;
import io.kestrel.core.health.HealthStatus;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.support.MetricsPage;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The metrics of a {@link HealthStatus}. */
final class HealthMetrics {
  private static final double MILLION = 1e6;

  private HealthMetrics() {}

  static void addMetrics(MetricsPage page, HealthStatus health) {
    page.addValue(
        "kestrel_log_sync_seconds",
        "The median time until a vote state is durable, in the last 5 s.",
        health.diagnosis().syncMicros() / MILLION);
    page.addValue(
        "kestrel_event_loop_lag_seconds",
        "The longest delay of a timer in the last 10 s.",
        health.diagnosis().eventLoopLagMicros() / MILLION);
  }

  static void addVoterMetrics(MetricsPage page, OrderingStatus ordering, HealthStatus health) {
    page.addValue("kestrel_voters", "The voters of this cluster.", ordering.voterCount());
    FailureMargin margin = health.computeFailureMargin();
    page.addValue(
        "kestrel_quorum_margin",
        "The voters that vote and hold the history, minus the quorum size.",
        margin.value());
    page.addValue(
        "kestrel_incomplete_voters",
        "The voters whose last report was that they lack history.",
        margin.incompleteNames().size());
    page.addValues(
        "kestrel_voter_round_trip_seconds",
        "The round trip to a voter, with the queues of both event loops.",
        "voter",
        mapVoters(health, HealthStatus.VoterHealth::roundTripMicros));
    page.addValues(
        "kestrel_voter_loss_ratio",
        "The retransmitted share of the packets to or from a voter.",
        "voter",
        mapVoters(health, HealthStatus.VoterHealth::lossPerMillion));
    page.addValues(
        "kestrel_voter_vote_delay_seconds",
        "The time that a voter's validation and sync add to its votes.",
        "voter",
        mapVoters(health, voter -> voter.diagnosis().voteDelayMicros()));
    Map<Labels, Integer> problems = new LinkedHashMap<>();
    for (HealthStatus.VoterHealth voter : health.voters()) {
      Cause cause = voter.diagnosis().cause();
      if (cause != Cause.NONE) {
        problems.put(Labels.of("voter", voter.name(), "cause", cause.getLabel()), 1);
      }
    }
    page.addSamples(
        "kestrel_voter_problem", "The voters that have a problem, with its cause.", problems);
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
