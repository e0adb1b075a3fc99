package io.kestrel.consensus;

import static io.kestrel.consensus.VirtualClock.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.ViewStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When the leader timeout backs off, and when it returns. All durations are virtual. */
class LeaderTimeoutTest {
  private static final long OUTAGE_MILLIS = 600_000;

  private TestCluster cluster = TestCluster.startCommitting(AgreementEngines.DEFAULT_NAME, 4);

  @Test
  void timeoutOfALaggingVoterCoversARoundAndGrowsWithEachLeaderChange() {
    cluster.listProcesses().forEach(replica -> replica.setEventLoopLagMillis(400));
    assertThat(getTimeoutMillis()).isEqualTo(750 + 5 * 400);

    cluster.getNetwork().dropMessages(Proposal.class::isInstance);

    for (long view : List.of(2L, 3L, 4L)) {
      long previousMillis = getTimeoutMillis();
      cluster.waitUntil(() -> getStatus().view() == view, 60_000);
      assertThat(getTimeoutMillis()).isBetween(previousMillis + 375, 2 * previousMillis);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 2000", "4, 20000", "7, 5000"})
  void backsOffUntilAnyMessageDelayFits(int voterCount, long delayMillis) {
    cluster = TestCluster.startCommitting(AgreementEngines.DEFAULT_NAME, voterCount);

    cluster.getNetwork().setSenderDelayNanos(_ -> toNanos(delayMillis));

    cluster.waitForBatches(5, 100 * delayMillis);
  }

  @Test
  void liarThatKeepsLeavingAndReturningDoesNotPreventTheBackoff() {
    cluster.getChecker().markFaulty(0);
    cluster
        .getReplica(0)
        .setOutputFilter(
            message ->
                message instanceof ViewStatus status && status.round().view() % 3 == 0
                    ? List.of(message)
                    : List.of());

    cluster
        .getNetwork()
        .setSenderDelayNanos(sender -> sender.getReplicaId() == 0 ? 0 : toNanos(5_000));

    cluster.waitForBatches(5, 600_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longPartitionAtMostDoublesTheTimeout(boolean isOneWay) {
    // Four of seven voters are no quorum, but enough to keep changing their view.
    cluster = TestCluster.startCommitting(AgreementEngines.DEFAULT_NAME, 7);
    cluster
        .getNetwork()
        .blockLinks(
            (sender, receiver) ->
                receiver.getReplicaId() < 3 || (!isOneWay && sender.getReplicaId() < 3));
    cluster.getClock().advanceMillis(OUTAGE_MILLIS);
    assertThat(getTimeoutMillis()).isLessThanOrEqualTo(1_500);

    cluster.getNetwork().heal();
    cluster.cutPower(cluster.getReplica(getLeaderId()));

    cluster.waitForBatches(2, 3_000);
  }

  @Test
  void disksThatHangForMinutesAtMostDoubleTheTimeout() {
    cluster.getReplica(2).hangDisk(OUTAGE_MILLIS);
    cluster.getReplica(3).hangDisk(OUTAGE_MILLIS);
    cluster.getClock().advanceMillis(OUTAGE_MILLIS - 1_000);
    cluster.getNetwork().dropMessages(Proposal.class::isInstance);
    cluster.getClock().advanceMillis(1_200);

    assertThat(cluster.getReplica(3).getEngine().getLeaderTimeouts().commitTimeoutNanos())
        .isLessThan(toNanos(1_510));
  }

  @Test
  void quorumThatReturnsDoesNotWaitForALiarThatStalledTheClusterForMinutes() {
    makeStallingLiar(0, 0);
    cluster
        .getNetwork()
        .blockLinks(
            (sender, receiver) -> sender.getReplicaId() == 1 || receiver.getReplicaId() == 1);
    cluster.getClock().advanceMillis(OUTAGE_MILLIS);
    cluster.waitUntil(() -> getLeaderId() != 0, 10 * OUTAGE_MILLIS);
    cluster.waitUntil(() -> getLeaderId() == 0, 10 * OUTAGE_MILLIS);
    assertThat(getTimeoutMillis()).isGreaterThan(60_000);

    cluster.getNetwork().heal();

    cluster.waitForBatches(2, 3_000);
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 1000", "7, 2, 2000", "13, 4, 4500"})
  void leadersThatClaimSlowDisksAreReplacedInTheUsualTime(
      int voterCount, int liarCount, long timeoutMillis) {
    cluster = TestCluster.startCommitting(AgreementEngines.DEFAULT_NAME, voterCount);

    IntStream.range(0, liarCount).forEach(id -> makeStallingLiar(id, ViewStatus.UNAVAILABLE - 1));

    cluster.waitForBatches(2, timeoutMillis);
    cluster.waitForBatches(10, 200);
    assertThat(getTimeoutMillis()).isEqualTo(750);
  }

  @Test
  void leaderThatStaysJustWithinALongTimeoutDoesNotKeepIt() {
    cluster.getNetwork().dropMessages(Proposal.class::isInstance);
    cluster.waitUntil(() -> getTimeoutMillis() > 5_000 && getLeaderId() == 0, OUTAGE_MILLIS);
    cluster.getNetwork().heal();

    // A round has two messages of the leader after the proposal, and is slow from a sixth.
    cluster
        .getNetwork()
        .setSenderDelayNanos(
            sender -> sender.getReplicaId() == 0 ? toNanos(getTimeoutMillis()) / 20 : 0);

    cluster.waitUntil(() -> getTimeoutMillis() == 750, 40 * getTimeoutMillis());
  }

  /** The liar sends only statuses, in which it claims {@code syncNanos}. */
  private void makeStallingLiar(int replicaId, long syncNanos) {
    cluster.getChecker().markFaulty(replicaId);
    cluster
        .getReplica(replicaId)
        .setOutputFilter(
            message ->
                message instanceof ViewStatus status
                    ? List.<AgreementMessage>of(
                        new ViewStatus(
                            status.round(),
                            true,
                            syncNanos,
                            ViewStatus.NO_LOCK,
                            status.timeoutCertificate(),
                            null,
                            null))
                    : List.of());
  }

  private AgreementStatus getStatus() {
    return cluster.listProcesses().getLast().getEngine().getStatus();
  }

  private int getLeaderId() {
    return TestKeys.getReplicaId(getStatus().leader());
  }

  private long getTimeoutMillis() {
    return Math.round(
        cluster.listProcesses().getLast().getEngine().getLeaderTimeouts().scale()
            * TestReplica.LEADER_TIMEOUT_MILLIS);
  }
}
