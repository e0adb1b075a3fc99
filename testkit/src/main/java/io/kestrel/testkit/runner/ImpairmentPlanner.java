package io.kestrel.testkit.runner;

import io.kestrel.testkit.agent.AgentInstruction.Impairments;
import io.kestrel.testkit.emulation.LinkConditions;
import io.kestrel.testkit.emulation.LinkConditions.Route;
import io.kestrel.testkit.emulation.SyncDelay;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import io.kestrel.testkit.workload.RoundTrips;
import io.kestrel.testkit.workload.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Derives what each replica process must emulate from the topology and the active faults. */
final class ImpairmentPlanner {
  /** The regions, or else the sites over which the only cluster is spread. */
  private final List<String> locations;

  private final Map<ReplicaPlan, String> locationByReplica = new LinkedHashMap<>();
  private final Map<String, List<String>> peerKeysByLocation = new HashMap<>();
  private final double[][] roundTripMillis;
  private final long jitterNanos;

  /** {@code siteCounts} is {@link Topology#siteCounts}; replicas that join repeat its sequence. */
  ImpairmentPlanner(
      NetworkPlan plan,
      SequencedMap<String, Integer> siteCounts,
      double delayScale,
      double jitterMillis) {
    List<String> siteByOrdinal = new ArrayList<>();
    siteCounts.forEach((site, count) -> siteByOrdinal.addAll(Collections.nCopies(count, site)));
    for (ReplicaPlan replica : plan.getReplicas()) {
      String location =
          replica.clusterId() > 0 || siteByOrdinal.isEmpty()
              ? replica.region()
              : siteByOrdinal.get(
                  plan.getReplicas(replica.region()).indexOf(replica) % siteByOrdinal.size());
      locationByReplica.put(replica, location);
      peerKeysByLocation
          .computeIfAbsent(location, _ -> new ArrayList<>())
          .add(replica.member().identityKey().toString());
    }
    locations = locationByReplica.values().stream().distinct().toList();
    roundTripMillis = RoundTrips.computeMatrixMillis(locations, delayScale);
    jitterNanos = convertToOneWayNanos(jitterMillis);
  }

  /** Sends each replica what has changed for it, and returns the pending acknowledgements. */
  List<CompletableFuture<?>> impairReplicas(LocalNetwork network, NetworkState state) {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (LocalReplica replica : network.getReplicas()) {
      answers.add(replica.setImpairments(planImpairments(replica.getPlan(), state)));
    }
    return answers;
  }

  private Impairments planImpairments(ReplicaPlan replica, NetworkState state) {
    double megabitsPerSecond = 0;
    boolean isolated = false;
    long clockOffsetMillis = 0;
    long syncDelayNanos = 0;
    Set<Action.Behavior> behaviors = EnumSet.noneOf(Action.Behavior.class);
    for (Action.Effect effect : state.getEffects(replica)) {
      switch (effect) {
        case Action.Isolate _ -> isolated = true;
        case Action.Throttle(double cap) ->
            megabitsPerSecond = megabitsPerSecond == 0 ? cap : Math.min(megabitsPerSecond, cap);
        case Action.Clock(double offsetSeconds) ->
            clockOffsetMillis += Math.round(offsetSeconds * 1000);
        case Action.Lie(Action.Behavior behavior) -> behaviors.add(behavior);
        case Action.SlowDisk(double syncMillis) ->
            syncDelayNanos = Math.max(syncDelayNanos, Math.round(syncMillis * 1e6));
        case Action.HungDisk _ -> syncDelayNanos = SyncDelay.HUNG_NANOS;
        case Action.Kill _,
            Action.Restart _,
            Action.PeriodicPause _,
            Action.Pause _,
            Action.PacketLoss _,
            Action.Slow _,
            Action.Corrupt _,
            Action.Leave _,
            Action.Replace _ -> {}
      }
    }
    LinkConditions links =
        new LinkConditions(planRoutes(replica, state), jitterNanos, megabitsPerSecond, isolated);
    return new Impairments(links, clockOffsetMillis, syncDelayNanos, behaviors);
  }

  List<Route> planRoutes(ReplicaPlan replica, NetworkState state) {
    List<Route> routes = new ArrayList<>();
    int ownIndex = locations.indexOf(locationByReplica.get(replica));
    for (int index = 0; index < locations.size(); index++) {
      String location = locations.get(index);
      if (index != ownIndex) {
        routes.add(
            new Route(
                location,
                Objects.requireNonNull(peerKeysByLocation.get(location)),
                convertToOneWayNanos(roundTripMillis[ownIndex][index]),
                state.isCut(replica.region(), location)));
      }
    }
    return routes;
  }

  private static long convertToOneWayNanos(double roundTripMillis) {
    return Math.round(roundTripMillis * 1e6 / 2);
  }
}
