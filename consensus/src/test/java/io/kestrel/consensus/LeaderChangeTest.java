package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.Round;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole clusters; all deadlines are in virtual time. */
@ParameterizedClass
@ValueSource(strings = {AgreementEngines.DEFAULT_NAME, AgreementEngines.ALL_TO_ALL_NAME})
record LeaderChangeTest(String engineName) {
  @Test
  void keepsHealthyLeaderAtOneSyncPerBatch() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 13);
    cluster.getClock().advanceMillis(5);
    TestReplica follower = cluster.getReplica(1);
    int syncCountBefore = follower.getDisk().getSyncCount();
    long verificationCountBefore = cluster.getKeys().getVerificationCount();

    cluster.waitForBatches(200, 3_000);

    assertThat(getView(follower)).isZero();
    assertThat(follower.getDisk().getSyncCount() - syncCountBefore).isEqualTo(200);
    // Each of 13 voters verifies at most a quorum of 9 in each phase, less its own prepare vote.
    assertThat(cluster.getKeys().getVerificationCount() - verificationCountBefore)
        .isLessThanOrEqualTo(200L * 13 * (8 + 9));
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "13, 1", "13, 4"})
  void replacesCrashedLeaders(int voterCount, int crashedCount) {
    TestCluster cluster = TestCluster.startCommitting(engineName, voterCount);

    IntStream.range(0, crashedCount).forEach(id -> cluster.crashReplica(cluster.getReplica(id)));

    cluster.waitForBatches(2, 400);
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 1000", "13, 1, 1000", "13, 4, 2000"})
  void replacesHungLeaders(int voterCount, int hungCount, long timeoutMillis) {
    TestCluster cluster = TestCluster.startCommitting(engineName, voterCount);

    IntStream.range(0, hungCount).forEach(id -> cluster.cutPower(cluster.getReplica(id)));

    cluster.waitForBatches(2, timeoutMillis);
  }

  @Test
  void handsOverWithoutTimeout() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 7);

    cluster.getReplica(0).getEngine().handOverLeadership();

    cluster.waitForBatches(2, 30);
    assertThat(getView(cluster.getReplica(0))).isEqualTo(1);
  }

  @Test
  void handoverSkipsUnreachableVotersWithoutTimeout() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 13);
    IntStream.rangeClosed(1, 4).forEach(id -> cluster.cutPower(cluster.getReplica(id)));

    cluster.getReplica(0).getEngine().handOverLeadership();

    cluster.waitForBatches(2, 30);
    assertThat(getView(cluster.getReplica(0))).isEqualTo(5);
  }

  @Test
  void skipsNoViewIfTheOtherCandidatesCouldAllLie() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 7);
    cluster.listProcesses().forEach(voter -> voter.setAvoidedReplicaIds(Set.of(0, 1, 2, 3, 4)));

    cluster.getReplica(0).getEngine().handOverLeadership();

    cluster.waitForBatches(2, 30);
    assertThat(getView(cluster.getReplica(0))).isEqualTo(1);
  }

  @Test
  void votersThatDisagreeOnTheCandidatesSkipOnlyOneRotation() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);
    for (int id = 0; id < 4; id++) {
      cluster.getReplica(id).setAvoidedReplicaIds(id < 2 ? Set.of(2, 3) : Set.of(0, 1));
    }

    cluster.getReplica(0).getEngine().handOverLeadership();

    cluster.waitForBatches(2, 200);
    assertThat(getView(cluster.getReplica(0))).isLessThanOrEqualTo(10);
  }

  @Test
  void replacesLeaderThatFollowersSuspect() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);

    cluster.getReplica(2).getEngine().suspectLeader("it left out a request");
    cluster.getReplica(3).getEngine().suspectLeader("it left out a request");

    cluster.waitUntil(() -> getView(cluster.getReplica(0)) == 1, 10);
  }

  @Test
  void replacesLeaderWhoseProposalIsInvalid() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);

    cluster.getReplica(1).rejectFreshBatches();
    cluster.getReplica(2).rejectFreshBatches();

    cluster.waitUntil(() -> getView(cluster.getReplica(3)) > 0, 20);
  }

  @Test
  void replacesEquivocatingLeaderThatDeceivesOneVoter() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 7);
    TestReplica leader = cluster.getReplica(0);
    cluster.getChecker().markFaulty(0);
    MessageForger forger = new MessageForger(cluster, leader);
    Set<Round> forgedRounds = new HashSet<>();

    leader.setOutputFilter(
        message ->
            message instanceof Proposal proposal && forgedRounds.add(proposal.round())
                ? List.of(forger.forgeMessage(proposal), proposal)
                : List.of(message));

    cluster.waitUntil(() -> getView(cluster.getReplica(6)) == 1, 30);
    assertThat(cluster.getReplica(6).getEquivocations()).hasSize(1);
  }

  @Test
  void replacesPersistentlySlowLeader() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);
    cluster.crashReplica(cluster.getReplica(3));

    cluster
        .getNetwork()
        .setSenderDelayNanos(sender -> sender.getReplicaId() == 0 ? VirtualClock.toNanos(200) : 0);

    cluster.waitUntil(() -> getView(cluster.getReplica(1)) > 0, 5_000);
  }

  @Test
  void keepsVotingAfterTimingOutAlone() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);
    TestReplica isolated = cluster.getReplica(3);
    cluster.getNetwork().blockLinks((_, receiver) -> receiver.equals(isolated));
    isolated.getEngine().onPeerDisconnected(TestKeys.getPublicKey(0));
    cluster.getClock().advanceMillis(3_000);
    cluster.getNetwork().heal();

    cluster.crashReplica(cluster.getReplica(2));

    cluster.waitForBatches(10, 600);
    assertThat(getView(isolated)).isZero();
  }

  @Test
  void doesNotAddUpUnrelatedSuspicions() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);

    for (int replicaId = 1; replicaId < 4; replicaId++) {
      cluster.getReplica(replicaId).getEngine().onPeerDisconnected(TestKeys.getPublicKey(0));
      cluster.getClock().advanceMillis(2_000);
    }

    assertThat(getView(cluster.getReplica(0))).isZero();
  }

  @Test
  void backsOffUnderOverloadAndRecovers() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);
    cluster.getNetwork().setSenderDelayNanos(_ -> VirtualClock.toNanos(500));
    cluster.waitForBatches(10, 90_000);
    cluster.getNetwork().heal();
    cluster.waitForBatches(30, 5_000);

    int leaderId = TestKeys.getReplicaId(cluster.getReplica(0).getEngine().getStatus().leader());
    cluster.cutPower(cluster.getReplica(leaderId));

    cluster.waitForBatches(2, 1_000);
  }

  @Test
  void resumesPromptlyAfterLongPartition() {
    TestCluster cluster = TestCluster.startCommitting(engineName, 4);
    cluster
        .getNetwork()
        .blockLinks((sender, receiver) -> sender.getReplicaId() / 2 != receiver.getReplicaId() / 2);
    cluster.getClock().advanceMillis(120_000);

    cluster.getNetwork().heal();

    cluster.waitForBatches(2, 2_000);
  }

  @Test
  void skipsVotersThatCannotLead() {
    List<Voter> voters =
        IntStream.range(0, 4).mapToObj(id -> TestKeys.createVoter(id, id != 3)).toList();
    TestCluster cluster =
        new TestCluster(engineName, 1, new Configuration(TestKeys.CLUSTER_ID, 0, voters, 2));
    TestKeys.listReplicaIds(4).forEach(id -> cluster.startReplica(id, TestDisk.createFormatted()));
    cluster.waitForBatches(2, 2_000);

    cluster.getReplica(2).getEngine().handOverLeadership();

    cluster.waitForBatches(2, 30);
    assertThat(cluster.getReplica(1).getEngine().getStatus().leader())
        .isEqualTo(TestKeys.getPublicKey(0));
  }

  private static long getView(TestReplica replica) {
    return replica.getEngine().getStatus().view();
  }
}
