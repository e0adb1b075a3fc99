package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {AgreementEngines.DEFAULT_NAME, AgreementEngines.ALL_TO_ALL_NAME})
record EpochChangeTest(String engineName) {
  @Test
  void growsAndShrinksWithoutTimeout() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);
    IntStream.range(4, 14).forEach(id -> cluster.startReplica(id, new TestDisk()));
    cluster.getClock().advanceMillis(1_000);

    long epoch = 0;
    for (int voterCount : new int[] {5, 6, 7, 14, 7, 6, 5, 4}) {
      cluster.decideConfiguration(
          TestKeys.createConfiguration(++epoch, TestKeys.listReplicaIds(voterCount)));
      cluster.waitForBatches(5, 100);

      assertThat(cluster.getReplica(0).getEngine().getStatus())
          .isEqualTo(new AgreementStatus(epoch, 0, TestKeys.getPublicKey(0), true));
    }
  }

  /**
   * The leaving voter is switched off as soon as it has the certificate, with another voter down.
   */
  @Test
  void continuesWhenRemovedLeaderStopsAtOnce() {
    TestCluster cluster = startReplacingLeader();
    TestReplica leavingVoter = cluster.getReplica(0);
    cluster.waitUntil(() -> !leavingVoter.isVoter(), 100);

    cluster.cutPower(leavingVoter);

    cluster.waitForBatches(5, 100);
  }

  @Test
  void removedLeaderServesCertificateThatOnlyItHolds() {
    TestCluster cluster = startReplacingLeader();
    TestReplica leavingVoter = cluster.getReplica(0);
    leavingVoter.setOutputFilter(
        message -> MessageForger.isCommitPhase(message) ? List.of() : List.of(message));

    cluster.waitForBatches(5, 1_000);

    assertThat(cluster.getReplica(4).getEngine().getStatus().epoch()).isEqualTo(1);
  }

  @Test
  void learnsOfOwnRemovalAfterRestart() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 5);
    TestDisk disk = cluster.crashReplica(cluster.getReplica(4));
    cluster.decideConfiguration(TestKeys.createConfiguration(1, TestKeys.listReplicaIds(4)));
    cluster.waitForBatches(5, 100);

    TestReplica removed = cluster.startReplica(4, disk);

    cluster.waitUntil(() -> !removed.isVoter(), 500);
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "6, 3", "6, 4", "14, 9"})
  void doesNotCommitWithFewerThanQuorum(int voterCount, int runningCount) {
    TestCluster cluster = TestCluster.startCommitting(engineName, voterCount);
    IntStream.range(runningCount, voterCount)
        .forEach(id -> cluster.crashReplica(cluster.getReplica(id)));
    long heightBefore = cluster.getMaxHeight();

    cluster.getClock().advanceMillis(10_000);

    assertThat(cluster.getMaxHeight()).isEqualTo(heightBefore);
  }

  private TestCluster startReplacingLeader() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);
    cluster.startReplica(4, new TestDisk());
    cluster.getClock().advanceMillis(1_000);
    cluster.crashReplica(cluster.getReplica(3));
    cluster.waitForBatches(1, 100);
    cluster.decideConfiguration(TestKeys.createConfiguration(1, List.of(1, 2, 3, 4)));
    return cluster;
  }
}
