package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Execution and ordering are far apart, while the network epoch ends or a snapshot is installed.
 */
@Execution(ExecutionMode.CONCURRENT)
class ExecutionStageTest extends MembershipScenario {
  private static final Duration MAX_STAGE_DELAY = Duration.ofMillis(300);

  /** Among five regions, each accepts further cuts before it learns that the last has committed. */
  @Test
  void stalledExecutionSkipsTheVoidCutsAfterARetirement() {
    startNetwork(4, 4, 4, 4, 4);
    simulation.getBanks().startTraffic(200);
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedReplica stalled = listFollowers(SINGAPORE).getFirst();
    Cancellable stall = stalled.stallStage(StageId.EXECUTION);

    simulation.await(
        "the retirement", simulation.getOperator().retireRegion(SAO_PAULO, SINGAPORE), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(stalled.getReplica().getStatus().networkEpoch()).isZero();
    stall.cancel();

    runUntil("the next network epoch", () -> stalled.getReplica().getStatus().networkEpoch() == 1);
    simulation.finish(TIMEOUT);
    assertThat(getEventCount("snapshot_installed")).isZero();
  }

  /** The peers have pruned their logs by then, so the replica's own must suffice. */
  @Test
  void executionThatStallsForLongerThanThePeersKeepTheirLogsLeavesNoGap() {
    startNetwork(4, 4, 4);
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedReplica stalled = listFollowers(SINGAPORE).getFirst();
    Cancellable stall = stalled.stallStage(StageId.EXECUTION);
    simulation.runFor(LONG_OUTAGE);

    stall.cancel();

    simulation.finish(TIMEOUT);
    assertThat(getEventCount("snapshot_installed")).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDERING", "EXECUTION"})
  void stallAfterTheSnapshotIsStoredOnlyDelaysItsInstallation(StageId stage) {
    SimulatedReplica replica = restartAfterLongOutage();
    long oldSize = replica.getReplica().getLedger().getSize();
    runUntil("a peer's snapshot is stored", () -> holdsUnrestoredSnapshot(replica));

    Cancellable stall = replica.stallStage(stage);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getEventCount("snapshot_installed")).isZero();
    stall.cancel();

    waitUntilVoting(replica);
    simulation.finish(TIMEOUT);
    assertThat(getEventCount("snapshot_installed")).isPositive();
    assertThat(replica.getReplica().getLedger().getSize()).isGreaterThan(oldSize);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("execution.seedCount", 6));
  }

  /** The simulator checks the durability of every cut, and the ID index, at each restart. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void installationSurvivesAPowerLossBetweenAnyTwoMessages(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    SimulatedReplica replica = restartAfterLongOutage();
    for (int index = 0; index < 3 && getEventCount("snapshot_installed") == 0; index++) {
      runUntil(
          "the download", () -> getSyncStatus(replica).fetchingSnapshot() || isVoting(replica));
      simulation.runFor(Duration.ofMillis(random.nextLong(8 * MAX_STAGE_DELAY.toMillis())));
      replica.losePower();
      startWithStageDelays(replica);
    }

    replica.setStageDelay(StageId.ORDERING, Duration.ZERO);
    replica.setStageDelay(StageId.EXECUTION, Duration.ZERO);
    waitUntilVoting(replica);
    simulation.finish(TIMEOUT);
    waitUntilComplete(replica);
  }

  private SimulatedReplica restartAfterLongOutage() {
    startNetwork(4, 4);
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedReplica replica = listFollowers(SINGAPORE).getFirst();
    replica.kill();
    simulation.runFor(LONG_OUTAGE);
    startWithStageDelays(replica);
    return replica;
  }

  private static void startWithStageDelays(SimulatedReplica replica) {
    replica.start();
    replica.setStageDelay(StageId.ORDERING, MAX_STAGE_DELAY);
    replica.setStageDelay(StageId.EXECUTION, MAX_STAGE_DELAY);
  }

  private static boolean holdsUnrestoredSnapshot(SimulatedReplica replica) {
    long restoredSequence = replica.getReplica().getStateSync().getStatus().snapshotSequence();
    return replica.getStorage().snapshots().listSequences().stream()
        .anyMatch(sequence -> sequence > restoredSequence);
  }
}
