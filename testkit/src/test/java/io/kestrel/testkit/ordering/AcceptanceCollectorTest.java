package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.acceptance.Acceptance;
import io.kestrel.core.acceptance.AcceptanceVote;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AcceptanceCollectorTest {
  private final SimulatedDisk disk = new SimulatedDisk();
  private final AcceptanceHarness harness = new AcceptanceHarness(disk);

  @Test
  void commitsTheHighestCutThatAQuorumHasReachedAlsoAfterARestart() {
    CutId first = harness.appendCut(Payload.EMPTY);
    CutId second = harness.appendCut(Payload.EMPTY);

    assertThat(
            harness.deliverVotes(
                signVote(0, 1, first), signVote(0, 1, second), signVote(1, 1, second)))
        .as("executed cut")
        .isEqualTo(CutId.GENESIS);
    assertThat(harness.deliverVotes(signVote(2, 1, first))).isEqualTo(first);

    harness.replica.log.sync(() -> {});
    harness.replica.runDiskTasks();
    assertThat(new AcceptanceHarness(disk).deliverVotes()).as("executed cut").isEqualTo(first);
  }

  @Test
  void countsNoVotesOfDifferentBarriersTogether() {
    CutId cut = harness.appendCut(Payload.EMPTY);

    assertThat(harness.deliverVotes(signVote(0, 1, cut), signVote(1, 2, cut), signVote(2, 2, cut)))
        .as("executed cut")
        .isEqualTo(CutId.GENESIS);
  }

  @Test
  void commitsNoCutThatCoversACommand() {
    CutId first = harness.appendCut(Payload.EMPTY);
    harness.appendCut(
        new Payload(
            List.of(), List.of(new EncodedCommand(new byte[1])), List.of(), List.of(), null));

    assertThat(deliverQuorum(harness.appendCut(Payload.EMPTY))).as("executed cut").isEqualTo(first);
  }

  @Test
  void rejectsAVoteWithAnotherVotersSignature() {
    AcceptanceVote vote = signVote(0, 1, harness.appendCut(Payload.EMPTY));
    AcceptanceVote forged =
        new AcceptanceVote(vote.acceptance(), new VoterSignature(1, vote.signature().signature()));

    assertThatThrownBy(() -> harness.deliverVotes(forged), "forged vote")
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void verifiesNoVoteThatIsRepeatedLateOrFarAhead() {
    CutId cut = harness.appendCut(Payload.EMPTY);

    harness.deliverVotes(
        signVote(0, 1, cut), signVote(0, 2, cut), signVote(1, 1, cut.withHeight(5)));
    deliverQuorum(cut);
    harness.deliverVotes(signVote(3, 1, cut));

    assertThat(harness.events.getCount("acceptance_vote_verified")).isEqualTo(3);
  }

  @Test
  void headerThatAcceptsAVotedCutIsUrgentUntilAMajorityOfHeadersHasIt() {
    CutId cut = deliverQuorum(harness.appendCut(Payload.EMPTY));
    assertThat(isNextBatchUrgent()).isTrue();

    ChainHeights imports =
        ChainHeights.create(new TreeMap<>(Map.of(cut.clusterId(), cut.height())));
    harness.replica.appendBatch(harness.replica.createBatch(2, imports, 0, Payload.EMPTY));
    assertThat(isNextBatchUrgent()).isFalse();
  }

  private boolean isNextBatchUrgent() {
    BatchHeader tip = harness.replica.getTipHeader(AcceptanceHarness.OWN_CLUSTER_ID);
    return harness.replica.dispatcher.getProtocol().createPlan(tip, 0, false).urgent();
  }

  private CutId deliverQuorum(CutId cut) {
    return harness.deliverVotes(signVote(0, 1, cut), signVote(1, 1, cut), signVote(2, 1, cut));
  }

  private static AcceptanceVote signVote(int voterIndex, long barrierHeight, CutId cut) {
    return AcceptanceHarness.signVote(
        voterIndex, new Acceptance(AcceptanceHarness.OWN_CLUSTER_ID, 0, barrierHeight, cut));
  }
}
