package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Power loss, damaged logs and full disks under load. */
class DiskFaultTest extends MembershipScenario {
  private static final Duration STALL_OBSERVATION = Duration.ofSeconds(8);

  @Test
  void balancesAndUsedIdsAgreeAfterHundredsOfCrashes() {
    startNetwork(4, 4, 4);
    simulation.getBanks().startTraffic(100);
    RandomGenerator random = simulation.splitRandom();
    List<SimulatedReplica> replicas = simulation.getReplicas();

    crashReplicas(random, 300);
    // Crashes at this rate stop a cluster at a random time, so the ledger's size varies widely.
    while (simulation.getOrderChecker().getEntries().size() <= 1_000) {
      simulation.getBanks().awaitReceipts(List.of(FRANKFURT, SINGAPORE, SAO_PAULO), TIME_TO_VOTE);
      crashReplicas(random, 20);
    }
    simulation.finish(TIMEOUT);

    List<Entry> entries = simulation.getOrderChecker().getEntries();
    byte[] expectedState = simulation.getNewestLedger().captureSnapshot().toBytes();
    for (SimulatedReplica replica : replicas) {
      assertThat(replica.getReplica().getLedger().captureSnapshot().toBytes())
          .isEqualTo(expectedState);
      for (int position = 0; position < entries.size(); position++) {
        if (entries.get(position) instanceof TransferEntry entry
            && entry.origin().clusterId() == replica.getClusterId()) {
          TransferKey key = TransferKey.create(entry.bankId(), entry.transfer().id());
          assertThat(replica.getStorage().idIndex().findPositions(List.of(key)))
              .containsExactly(position);
        }
      }
    }
  }

  @Test
  void voterStartsWithoutOperatorAfterPowerLossesDuringItsRecovery() {
    startNetworkWithHistory(4);
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();

    for (long uptimeMicros = 0; uptimeMicros < 20_000; uptimeMicros += 250) {
      voter.losePower();
      voter.start();
      simulation.runFor(Duration.ofNanos(uptimeMicros * 1_000));
    }

    assertThat(waitUntilVoting(voter)).isLessThan(TIME_TO_VOTE);
    assertThat(getEventCount("log_damaged")).isZero();
    simulation.finish(TIMEOUT);
  }

  @Test
  void voterWithADamagedLogVotesOnlyAfterAQuorumOfOthersCommitsItsNonce() {
    startNetwork(4);
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedReplica damaged = listFollowers(FRANKFURT).getFirst();
    SimulatedReplica stopped = listFollowers(FRANKFURT).getLast();
    damaged.kill();
    stopped.kill();
    SimulatedDisk disk = damaged.getDisk();
    // Log files are preallocated, so the offset is one that a file's first records cover.
    disk.listPaths().stream()
        .filter(path -> path.endsWith(".log"))
        .forEach(path -> disk.flipBit(path, 1_000, 0));

    damaged.start();
    simulation.runFor(STALL_OBSERVATION);
    assertThat(getEventCount("log_damaged")).isOne();
    assertThat(isVoting(damaged)).isFalse();

    stopped.start();
    assertThat(waitUntilVoting(damaged)).isLessThan(TIME_TO_VOTE);
    simulation.finish(TIMEOUT);
  }

  @Test
  void voterThatRecoveredFromLogDamageResumesFromItsLog() {
    startNetwork(4);
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedReplica damaged = listFollowers(FRANKFURT).getFirst();
    SimulatedReplica stopped = listFollowers(FRANKFURT).getLast();
    damaged.kill();
    damaged.getDisk().flipBit(listPaths(damaged, ".log").getFirst(), 1_000, 0);
    damaged.start();
    waitUntilVoting(damaged);
    saveTransfer(FRANKFURT);

    stopped.kill();
    restartReplica(damaged);

    assertThat(waitUntilVoting(damaged)).isLessThan(TIME_TO_VOTE);
    assertThat(getEventCount("log_damaged")).isOne();
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".segment",
        ".partial",
        "nodes",
        ".log",
        ".snapshot",
        "proofs",
        "locations",
        "durable-address",
        ".key"
      })
  void voterRecoversFromAnUnreadableSector(String suffix) {
    startNetworkWithHistory(4);
    SimulatedReplica voter = addMember(FRANKFURT);
    waitUntilVoting(voter);
    waitUntilComplete(voter);
    simulation.runFor(Duration.ofSeconds(10));
    runUntil("a file with suffix=" + suffix, () -> !listPaths(voter, suffix).isEmpty());
    voter.kill();

    voter.getDisk().makeUnreadable(listPaths(voter, suffix).getLast(), 20);
    voter.start();

    simulation.runFor(Duration.ofSeconds(20));
    assertThat(isVoting(voter)).isTrue();
    simulation.finish(TIMEOUT);
    DivergenceTest.checkStoredLedger(simulation, voter);
    assertThat(voter.getStorage().proofs().read(FRANKFURT, 0, 1)).hasSize(1);
  }

  @Test
  void restartLoopKeepsTheLogAndTheSnapshotsBounded() {
    startNetwork(4);
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    String firstLogPath = listPaths(voter, ".log").getFirst();

    for (int count = 0; count < 40; count++) {
      restartReplica(voter);
      simulation.runFor(Duration.ofSeconds(3));
    }

    assertThat(listPaths(voter, ".snapshot")).hasSizeLessThanOrEqualTo(10);
    assertThat(listPaths(voter, ".log")).doesNotContain(firstLogPath);
    simulation.finish(TIMEOUT);
  }

  private static List<String> listPaths(SimulatedReplica replica, String suffix) {
    return replica.getDisk().listPaths().stream().filter(path -> path.endsWith(suffix)).toList();
  }

  @Test
  void restartedVotersServeTheBatchesBelowTheirSnapshots() {
    startNetwork(4);
    SimulatedReplica lagging = listFollowers(FRANKFURT).getFirst();
    lagging.kill();
    simulation.runFor(Duration.ofSeconds(10));

    simulation.getReplicas().forEach(this::restartReplica);

    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(TIME_TO_VOTE);
    simulation.finish(TIMEOUT);
    assertThat(getEventCount("snapshot_installed")).isZero();
  }

  @Test
  void voterWithAFullDiskCompletesNoQuorumAndRecoversOnceSpaceReturns() {
    startNetwork(4);
    SimulatedReplica full = listFollowers(FRANKFURT).getFirst();
    listFollowers(FRANKFURT).getLast().kill();
    saveTransfer(FRANKFURT);

    full.setDiskFull(true);
    runUntil("the preallocated space ends", () -> !full.isRunning());
    CompletableFuture<Outcome> outcome = simulation.getBanks().submitNew(0);
    simulation.runFor(STALL_OBSERVATION);
    assertThat(getEventCount("stopped_on_full_disk")).isOne();
    assertThat(outcome).isNotDone();

    full.setDiskFull(false);
    full.start();
    assertThat(simulation.await("a receipt", outcome, TIME_TO_VOTE))
        .isInstanceOf(Outcome.Saved.class);
    simulation.finish(TIMEOUT);
  }

  /**
   * The disk fills later at each start, so that it stops the snapshot, the backfill and the log.
   */
  @Test
  void joinerFinishesAlthoughItsDiskFillsAtEveryStage() {
    startNetworkWithHistory(4);
    SimulatedReplica joiner = addMember(FRANKFURT);

    for (long uptimeMillis = 10; uptimeMillis < 1_000; uptimeMillis += 20) {
      simulation.runFor(Duration.ofMillis(uptimeMillis));
      joiner.setDiskFull(true);
      runUntil("a write fails", () -> !joiner.isRunning());
      joiner.setDiskFull(false);
      joiner.start();
    }

    assertThat(waitUntilVoting(joiner)).isLessThan(TIME_TO_VOTE);
    simulation.finish(TIMEOUT);
  }

  private void crashReplicas(RandomGenerator random, int count) {
    List<SimulatedReplica> replicas = simulation.getReplicas();
    for (int crashCount = 0; crashCount < count; crashCount++) {
      SimulatedReplica replica = replicas.get(random.nextInt(replicas.size()));
      if (random.nextBoolean()) {
        replica.kill();
      } else {
        replica.losePower();
      }
      replica.start();
      simulation.runFor(Duration.ofMillis(random.nextInt(200)));
    }
  }
}
