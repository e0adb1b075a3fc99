package io.kestrel.testkit.runner;

import io.kestrel.server.local.RunFailure;
import io.kestrel.testkit.agent.Observation;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.ReplicaPlan;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out which voter leads a cluster. */
interface LeaderLocator {
  /** One voter's account of its cluster's leader. */
  record Claim(long epoch, long view, String leaderName) {}

  /**
   * Returns the name of the leader of {@code voters} for an event, or throws {@link RunFailure}.
   */
  String findLeaderName(EventExecution execution, List<ReplicaPlan> voters);

  /**
   * Asks the processes of {@code replicas} over their control channels. While all are stopped or
   * still starting, it uses their last reports, so that an event keeps its time.
   */
  static String findLocalLeaderName(List<LocalReplica> replicas) {
    LocalNetwork.refreshObservations(replicas);
    List<Claim> claims = listClaims(replicas, LocalReplica::findObservation);
    if (claims.isEmpty()) {
      claims = listClaims(replicas, LocalReplica::findLastObservation);
    }
    return selectLeaderName(claims.stream());
  }

  /** Returns the leader of the latest view. */
  static String selectLeaderName(Stream<Claim> claims) {
    return claims
        .max(Comparator.comparingLong(Claim::epoch).thenComparingLong(Claim::view))
        .orElseThrow(() -> new RunFailure("no running voter reports a leader"))
        .leaderName();
  }

  private static List<Claim> listClaims(
      List<LocalReplica> replicas, Function<LocalReplica, @Nullable Observation> findObservation) {
    return replicas.stream()
        .map(findObservation)
        .filter(Objects::nonNull)
        .map(Observation::ordering)
        .filter(Objects::nonNull)
        .map(status -> new Claim(status.epoch(), status.view(), status.leader()))
        .toList();
  }
}
