package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.acceptance.Acceptance;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.testkit.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AcceptanceGateTest {
  private static final Payload PEER_NONCE =
      AcceptanceHarness.createNoncePayload(new RestartNonce(2, 2));

  private final SimulatedDisk disk = new SimulatedDisk();
  private AcceptanceHarness harness = new AcceptanceHarness(disk);

  enum Barrier {
    NEXT_TERM,
    END_OF_EPOCH,
    RESTART_NONCE
  }

  @ParameterizedTest
  @EnumSource(Barrier.class)
  void preparesABarrierOnlyIfItImportsTheVotedCut(Barrier barrier) {
    CutId cut = voteForNewCut();

    assertThat(
            harness.gate.tryPrepare(
                harness.createOwnBatch(0, Payload.EMPTY).getHeader(), Payload.EMPTY))
        .isTrue();
    assertThat(tryPrepare(barrier, 0)).as("prepares without the voted cut").isFalse();
    assertThat(tryPrepare(barrier, cut.height())).isTrue();
  }

  @Test
  void preparesABarrierAfterARestartOnlyIfItImportsTheLoggedCuts() {
    CutId cut = voteForNewCut();

    harness = new AcceptanceHarness(disk);

    assertThat(tryPrepare(Barrier.NEXT_TERM, 0)).as("prepares without the voted cut").isFalse();
    assertThat(tryPrepare(Barrier.NEXT_TERM, cut.height())).isTrue();
  }

  @Test
  void castsNoVoteBetweenPreparingABarrierAndItsCertificate() {
    harness.certifyOwnNonce();
    assertThat(tryPrepare(Barrier.RESTART_NONCE, 0)).isTrue();
    CutId cut = harness.appendCut(Payload.EMPTY);

    assertThat(harness.requestVote(cut)).as("forbidden votes").isEmpty();

    harness.replica.appendBatch(harness.createOwnBatch(0, PEER_NONCE));
    assertThat(harness.takeSentAcceptances()).containsExactly(createAcceptance(2, cut));
  }

  @Test
  void castsNoVoteBeforeItsOwnNonceIsCertified() {
    harness.replica.appendBatch(harness.createOwnBatch(0, PEER_NONCE));
    CutId cut = harness.appendCut(Payload.EMPTY);

    assertThat(harness.requestVote(cut)).as("forbidden votes").isEmpty();

    harness.certifyOwnNonce();
    assertThat(harness.takeSentAcceptances()).containsExactly(createAcceptance(2, cut));
  }

  @Test
  void castsNoVoteBetweenASnapshotAndThePeriodicBarrier() {
    harness.certifyOwnNonce();
    harness.gate.onRestored();
    CutId cut = harness.appendCut(Payload.EMPTY);

    assertThat(harness.requestVote(cut)).as("forbidden votes").isEmpty();

    for (int height = 2; height <= 256; height++) {
      harness.replica.appendBatch(harness.createOwnBatch(0, Payload.EMPTY));
    }
    assertThat(harness.takeSentAcceptances()).containsExactly(createAcceptance(256, cut));
  }

  @Test
  void castsNoVoteForACutWhoseImportsItLacks() {
    harness.certifyOwnNonce();
    CutId cut = harness.appendCut(1, Payload.EMPTY);

    assertThat(harness.requestVote(cut)).as("forbidden votes").isEmpty();

    harness.replica.appendBatch(
        harness.replica.createBatch(2, ChainHeights.EMPTY, 0, Payload.EMPTY));
    assertThat(harness.takeSentAcceptances()).containsExactly(createAcceptance(1, cut));
  }

  @Test
  void castsNoVoteForACutOfATermThatItsClusterHasLeft() {
    harness.certifyOwnNonce();
    CutId cut = harness.appendCut(Payload.EMPTY);
    // Term 3 has the same coordinator as term 0.
    harness.replica.appendBatch(
        ChainHarness.createChild(
            harness.replica.getTipHeader(AcceptanceHarness.OWN_CLUSTER_ID),
            ChainHeights.EMPTY,
            new MergeFields(0, 3, 0, CutId.GENESIS, CutId.GENESIS),
            Payload.EMPTY));

    assertThat(harness.requestVote(cut)).isEmpty();
    assertThat(harness.requestVote(new CutId(0, 3, cut.clusterId(), cut.height()))).isEmpty();
  }

  private CutId voteForNewCut() {
    harness.certifyOwnNonce();
    CutId cut = harness.appendCut(Payload.EMPTY);
    assertThat(harness.requestVote(cut)).containsExactly(createAcceptance(1, cut));
    return cut;
  }

  private boolean tryPrepare(Barrier barrier, long cutHeight) {
    Payload payload = barrier == Barrier.RESTART_NONCE ? PEER_NONCE : Payload.EMPTY;
    BatchHeader header = harness.createOwnBatch(cutHeight, payload).getHeader();
    return harness.gate.tryPrepare(
        new BatchHeader(
            header.networkId(),
            header.clusterId(),
            header.epoch(),
            header.configurationHash(),
            header.height(),
            header.parentHash(),
            header.timestampMillis(),
            header.payloadHash(),
            barrier == Barrier.END_OF_EPOCH ? header.configurationHash() : null,
            header.imports(),
            barrier == Barrier.NEXT_TERM
                ? new MergeFields(0, 1, 0, CutId.GENESIS, CutId.GENESIS)
                : header.merge()),
        payload);
  }

  private static Acceptance createAcceptance(long barrierHeight, CutId cut) {
    return new Acceptance(AcceptanceHarness.OWN_CLUSTER_ID, 0, barrierHeight, cut);
  }
}
