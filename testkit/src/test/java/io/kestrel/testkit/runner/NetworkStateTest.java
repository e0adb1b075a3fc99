package io.kestrel.testkit.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import io.kestrel.testkit.workload.Action.Target;
import io.kestrel.testkit.workload.WorkloadParser;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What follows from the injected faults: who can commit, and whom the next event chooses. */
class NetworkStateTest {
  private final NetworkPlan plan =
      RunPlan.create(
              WorkloadParser.parseText("topology.replicas = { a = 4, b = 5, c = 4 }"),
              "linear",
              (region, ordinal) -> region + ordinal % 2 + ":" + (ordinal + 1))
          .network();
  private final NetworkState state = new NetworkState(plan.getGenesisVoters());

  @Test
  void regionIsLostOnlyWithoutAQuorum() {
    addEffect("b", 1, new Action.Pause());
    assertAvailability("", "abc");

    state.setEffect(plan.getReplicas("b").getLast(), new Action.Isolate(), true);
    assertAvailability("b", "ac");
  }

  @Test
  void everyRegionIsLostWithoutAMajorityOfClusters() {
    addEffect("a", 2, new Action.Kill(Action.Disk.INTACT));
    addEffect("c", 2, new Action.Pause());
    assertAvailability("abc", "");
  }

  @Test
  void slowRegionIsNeitherLostNorHealthy() {
    addEffect("a", 4, new Action.Slow(0.1));
    assertAvailability("", "bc");
  }

  @Test
  void oneWayPartitionCutsOffTheFirstSide() {
    state.setPartition(new Action.Partition(List.of(List.of("a"), List.of("b", "c")), true), true);

    assertThat(List.of(state.isCut("a", "b"), state.isCut("b", "a"))).containsExactly(true, false);
    assertAvailability("a", "bc");
  }

  @Test
  void regionOnNoSideRelaysAroundAPartition() {
    state.setPartition(new Action.Partition(List.of(List.of("a"), List.of("b")), false), true);
    assertAvailability("", "abc");
  }

  @Test
  void receiptsAreDueThroughoutARunWithoutAnOutage() {
    ServedIntervals intervals = new ServedIntervals(state);
    addEffect("a", 1, new Action.Pause());
    addEffect("a", 4, new Action.Clock(60));
    state.setTopologyChanging(true);
    intervals.recordState(1_000_000);
    state.removeRegion("a", "b");
    intervals.recordState(2_000_000);

    assertThat(listBounds(intervals, "a")).containsExactly(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  @Test
  void receiptsAreNotDueWhileTheQuorumNeedsARecoveringVoter() {
    ServedIntervals intervals = new ServedIntervals(state);
    intervals.startRecovery(plan.getReplicas("a").getLast(), Action.Disk.EMPTY, 0);
    addEffect("a", 1, new Action.Pause());
    intervals.recordState(1_000_000);

    assertThat(listBounds(intervals, "a"))
        .containsExactly(Long.MIN_VALUE, 1_000_000L, 15_000_000L, Long.MAX_VALUE);
  }

  @Test
  void targetsAvoidAffectedVotersAndFollowersAvoidTheLeader() {
    addEffect("a", 2, new Action.Pause());

    assertThat(selectTargets(Target.ANY, 2)).containsExactlyInAnyOrder("a-3", "a-4");
    assertThat(selectTargets(Target.FOLLOWER, 1)).containsExactly("a-4");
    assertThat(selectTargets(Target.NEWEST, 2)).containsExactly("a-4", "a-3");
    assertThat(selectTargets(Target.LEADER, 2)).containsExactly("a-3", "a-4");
    assertThat(selectTargets(Target.ANY, Action.OnReplicas.ALL)).hasSize(4);
  }

  @Test
  void machineTargetsShareAHost() {
    assertThat(Set.copyOf(selectTargets(Target.MACHINE, 2)))
        .isIn(Set.of("a-1", "a-3"), Set.of("a-2", "a-4"));
  }

  private List<String> selectTargets(Target target, int count) {
    Action.OnReplicas action = new Action.OnReplicas("a", target, count, new Action.Pause());
    return TargetSelector.selectTargets(action, state, "a-3", new Random(1)).stream()
        .map(ReplicaPlan::getName)
        .toList();
  }

  private void addEffect(String region, int count, Action.Effect effect) {
    plan.getReplicas(region)
        .subList(0, count)
        .forEach(voter -> state.setEffect(voter, effect, true));
  }

  private void assertAvailability(String lostRegions, String healthyRegions) {
    Availability availability = Availability.evaluate(state);
    assertThat(String.join("", availability.lostRegions())).isEqualTo(lostRegions);
    assertThat(String.join("", availability.healthyRegions())).isEqualTo(healthyRegions);
  }

  private static List<Long> listBounds(ServedIntervals intervals, String region) {
    return intervals.finishIntervals().stream()
        .filter(interval -> interval.healthyRegions().contains(region))
        .flatMap(interval -> Stream.of(interval.startMicros(), interval.endMicros()))
        .toList();
  }
}
