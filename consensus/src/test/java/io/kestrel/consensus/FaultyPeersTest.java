package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.EquivocationNotice;
import io.kestrel.consensus.message.LockRequest;
import io.kestrel.consensus.message.LockedBatch;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** One real engine, and peers that send whatever the test needs. */
@ParameterizedClass
@ValueSource(strings = {AgreementEngines.DEFAULT_NAME, AgreementEngines.ALL_TO_ALL_NAME})
class FaultyPeersTest {
  private final ScriptedPeers peers;
  private final Batch first;
  private final Batch second;

  FaultyPeersTest(String engineName) {
    peers = new ScriptedPeers(engineName);
    first = peers.createBatch(1);
    second = peers.createBatch(2);
  }

  @Test
  void preparesOncePerRoundAndReportsSecondProposal() {
    peers.deliverProposal(0, first, null);
    peers.deliverProposal(0, second, null);

    assertThat(peers.listVotedHashes(Phase.PREPARE, 0)).containsExactly(first.getHeaderHash());
    assertThat(peers.getReplica().getEquivocations())
        .extracting(Equivocation::getVoterIndex)
        .containsExactly(0);
  }

  @Test
  void detectsEquivocationFromAnotherVotersStatus() {
    peers.deliverProposal(0, first, null);
    VoteMessage other = peers.createVote(0, Phase.PREPARE, 0, second);
    Vote vote = other.round().createVote(TestKeys.CLUSTER_ID, other.headerHash());
    SignedVote relayed =
        new SignedVote(Phase.PREPARE, vote, new VoterSignature(0, other.signature()));

    peers.deliverMessage(
        1, new ViewStatus(other.round(), true, 0, ViewStatus.NO_LOCK, null, null, relayed));

    assertThat(peers.listSentMessages(EquivocationNotice.class)).hasSize(1);
  }

  /** A voter that has received the leader's real vote would charge this one for the forgery. */
  @Test
  void relaysNoForgedVoteThatTheLeaderSendsAfterTheCertificate() {
    deliverForgedLeaderVoteAfterCertificate();

    peers.getCluster().getClock().advanceMillis(2_000);

    assertThat(peers.listSentMessages(ViewStatus.class))
        .anyMatch(status -> status.suspicion() != null)
        .allMatch(status -> status.leaderVote() == null);
  }

  @Test
  void chargesNoVoterForRelayingTheLeadersRealVote() {
    deliverForgedLeaderVoteAfterCertificate();
    VoteMessage real = peers.createVote(0, Phase.PREPARE, 0, first);
    Vote vote = real.round().createVote(TestKeys.CLUSTER_ID, real.headerHash());
    SignedVote relayed =
        new SignedVote(Phase.PREPARE, vote, new VoterSignature(0, real.signature()));

    peers.deliverMessage(
        1, new ViewStatus(real.round(), true, 0, ViewStatus.NO_LOCK, null, null, relayed));

    assertThat(peers.getReplica().getChargedPeers()).containsExactly(TestKeys.getPublicKey(0));
  }

  @Test
  void ignoresProposalOfNonLeader() {
    peers.deliverMessage(1, peers.createProposal(0, first, null));
    peers.deliverMessage(9, peers.createProposal(0, first, null));

    assertThat(peers.listSentMessages(VoteMessage.class)).isEmpty();
  }

  @Test
  void preparesOtherBatchOnlyWithCertificateAsHighAsLock() {
    lockOnFirst(1);

    peers.enterView(2);
    peers.deliverProposal(2, second, null);
    peers.enterView(4);
    peers.deliverProposal(4, second, peers.createCertificate(Phase.PREPARE, 0, second));
    peers.enterView(5);
    peers.deliverProposal(5, second, peers.createCertificate(Phase.PREPARE, 2, first));
    peers.enterView(6);
    peers.deliverProposal(6, second, peers.createCertificate(Phase.PREPARE, 2, second));

    assertThat(peers.listVotedHashes(Phase.PREPARE, 2)).isEmpty();
    assertThat(peers.listVotedHashes(Phase.PREPARE, 4)).isEmpty();
    assertThat(peers.listVotedHashes(Phase.PREPARE, 5)).isEmpty();
    assertThat(peers.listVotedHashes(Phase.PREPARE, 6)).containsExactly(second.getHeaderHash());
  }

  @Test
  void doesNotLockInViewThatItHasLeft() {
    peers.deliverProposal(0, first, null);
    peers.enterView(1);

    peers.deliverCertificate(Phase.PREPARE, 0, first);

    assertThat(peers.listVotedHashes(Phase.COMMIT, 0)).isEmpty();
  }

  @Test
  void keepsLockAndItsBatchAcrossPowerLoss() {
    lockOnFirst(1);
    peers.restartReplica();

    peers.enterView(2);
    peers.deliverProposal(2, second, null);
    peers.deliverMessage(2, new LockRequest(new Round(0, 1, 2)));

    assertThat(peers.listVotedHashes(Phase.PREPARE, 2)).isEmpty();
    assertThat(peers.listSentMessages(LockedBatch.class))
        .extracting(locked -> locked.batch().getHeaderHash())
        .containsExactly(first.getHeaderHash());
  }

  @Test
  void answersRepeatedLockRequestsOncePerRetransmission() {
    lockOnFirst(0);
    peers.enterView(1);
    LockRequest request = new LockRequest(new Round(0, 1, 1));

    for (int count = 0; count < 10; count++) {
      peers.deliverMessage(1, request);
    }
    assertThat(peers.countSentMessages(LockedBatch.class)).isEqualTo(1);

    peers.deliverMessage(1, peers.createStatus(1, 2, ViewStatus.NO_LOCK));
    peers.getCluster().getClock().advanceMillis(400);
    peers.deliverMessage(1, request);
    assertThat(peers.countSentMessages(LockedBatch.class)).isEqualTo(2);
  }

  /** The log has no record of the prepare vote, only of its view. */
  @Test
  void doesNotVoteAgainInRecordedViewAfterPowerLoss() {
    peers.deliverProposal(0, first, null);
    peers.restartReplica();

    peers.deliverProposal(0, second, null);
    peers.enterView(1);
    peers.deliverProposal(1, second, null);

    assertThat(peers.listVotedHashes(Phase.PREPARE, 0)).containsExactly(first.getHeaderHash());
    assertThat(peers.listVotedHashes(Phase.PREPARE, 1)).containsExactly(second.getHeaderHash());
  }

  @Test
  void rejectsShortRepeatedAndMisusedCertificates() {
    peers.deliverProposal(0, first, null);
    List<VoterSignature> valid =
        peers.createCertificate(Phase.COMMIT, 0, first).signatures().signatures();
    VoterSignature outsider = new VoterSignature(77, valid.get(2).signature());

    for (List<VoterSignature> signatures :
        List.of(
            valid.subList(0, 2),
            List.of(valid.get(0), valid.get(1), valid.get(1)),
            List.of(valid.get(0), valid.get(1), outsider),
            peers.createCertificate(Phase.PREPARE, 0, first).signatures().signatures(),
            peers.createCertificate(Phase.COMMIT, 1, first).signatures().signatures())) {
      peers.deliverCertificate(
          Phase.COMMIT, first, new Certificate(0, new SignatureSet(signatures)));
    }

    assertThat(peers.getReplica().getHeight()).isZero();
    peers.deliverCertificate(Phase.COMMIT, 0, first);
    assertThat(peers.getReplica().getHeight()).isEqualTo(1);
  }

  @Test
  void acceptsCertificateWithTheOtherVoteOfAnEquivocator() {
    peers.deliverProposal(0, first, null);
    peers.deliverMessage(1, peers.createVote(1, Phase.COMMIT, 0, second));

    peers.deliverCertificate(Phase.COMMIT, 0, first);

    assertThat(peers.getReplica().getHeight()).isEqualTo(1);
  }

  @Test
  void entersViewOnlyOnWeakQuorumOfSuspicions() {
    peers.deliverMessage(0, peers.createStatus(1_000_000, 1, ViewStatus.NO_LOCK));
    assertThat(peers.getReplica().getEngine().getStatus().view()).isZero();

    peers.deliverMessage(0, peers.createStatus(1_000_000, 2, ViewStatus.NO_LOCK));
    assertThat(peers.getReplica().getEngine().getStatus().view()).isEqualTo(1_000_000);
  }

  @Test
  void leaderFetchesAndProposesHighestLock() {
    lockOnFirst(0);
    peers.deliverMessage(0, peers.createStatus(3, 2, ViewStatus.NO_LOCK));
    peers.deliverMessage(1, peers.createStatus(3, 2, 2));
    peers.getCluster().getClock().advanceMillis(200);
    assertThat(peers.listSentMessages(LockRequest.class)).hasSize(1);
    assertThat(peers.listSentMessages(Proposal.class)).isEmpty();

    Certificate certificate = peers.createCertificate(Phase.PREPARE, 2, second);
    peers.deliverMessage(1, new LockedBatch(3, certificate, second));

    Proposal proposal = peers.listSentMessages(Proposal.class).getFirst();
    assertThat(proposal.batch().getHeaderHash()).isEqualTo(second.getHeaderHash());
    assertThat(proposal.justification()).isEqualTo(certificate);
  }

  @Test
  void leaderProposesAlthoughLiarWithholdsReportedLock() {
    peers.deliverMessage(0, peers.createStatus(3, 2, 2));
    peers.deliverMessage(1, peers.createStatus(3, 2, ViewStatus.NO_LOCK));
    peers.deliverMessage(2, peers.createStatus(3, 2, ViewStatus.NO_LOCK));

    peers.getCluster().waitUntil(() -> !peers.listSentMessages(Proposal.class).isEmpty(), 200);
  }

  @Test
  void commitsOnceWhenCatchUpPrecedesCertificate() {
    lockOnFirst(0);
    peers
        .getReplica()
        .appendBatch(new CertifiedBatch(peers.createCertificate(Phase.COMMIT, 1, first), first));

    peers.deliverCertificate(Phase.COMMIT, 0, first);

    assertThat(peers.getReplica().getHeight()).isEqualTo(1);
  }

  @Test
  void preparesBufferedProposalOnceItHoldsParent() {
    Certificate certificate = peers.createCertificate(Phase.COMMIT, 0, first);
    Configuration configuration = peers.getReplica().getTip().nextConfiguration();
    ChainTip parent =
        new ChainTip(first.getHeader(), first.getHeaderHash(), certificate, configuration);
    Batch child = TestKeys.createBatch(parent, Payload.EMPTY, 0);
    peers.deliverProposal(0, child, null);
    floodWithFutureVotes(1);
    assertThat(peers.listSentMessages(VoteMessage.class)).isEmpty();

    peers.getReplica().appendBatch(new CertifiedBatch(certificate, first));
    peers.getCluster().getClock().advanceMillis(2);

    assertThat(peers.listVotedHashes(Phase.PREPARE, 0)).containsExactly(child.getHeaderHash());
  }

  @Test
  void rejectsEveryTruncatedMessageAndSurvivesEveryFlippedByte() {
    AgreementEngine engine = peers.getReplica().getEngine();
    PublicKey sender = TestKeys.getPublicKey(0);
    Certificate certificate = peers.createCertificate(Phase.PREPARE, 0, first);
    for (AgreementMessage message :
        List.of(
            peers.createProposal(0, first, certificate),
            peers.createVote(0, Phase.COMMIT, 0, first),
            new CertificateMessage(
                Phase.PREPARE, new Round(0, 1, 0), first.getHeaderHash(), certificate.signatures()),
            new LockedBatch(0, certificate, first),
            peers.createStatus(1, 2, 0))) {
      byte[] bytes = message.toBytes();
      for (int index = 0; index < bytes.length; index++) {
        byte[] truncated = Arrays.copyOf(bytes, index);
        assertThatThrownBy(() -> engine.onMessage(sender, truncated))
            .isInstanceOf(DecodeException.class);
        byte[] flipped = bytes.clone();
        flipped[index] ^= (byte) 0x41;
        Throwable thrown = catchThrowable(() -> engine.onMessage(sender, flipped));
        assertThat(thrown).matches(actual -> actual == null || actual instanceof DecodeException);
      }
    }
  }

  /** The leader has collected the votes of all others, and leaves out its own. */
  private void deliverForgedLeaderVoteAfterCertificate() {
    List<VoterSignature> signatures =
        Stream.of(1, 2, ScriptedPeers.REAL_REPLICA_ID)
            .map(
                id ->
                    new VoterSignature(
                        id, peers.createVote(id, Phase.PREPARE, 0, first).signature()))
            .toList();
    peers.deliverCertificate(
        Phase.PREPARE, first, new Certificate(0, new SignatureSet(signatures)));
    Signature forged = Signature.fromBytes(new byte[Signature.SIZE]);
    peers.deliverMessage(
        0, new VoteMessage(Phase.PREPARE, new Round(0, 1, 0), second.getHeaderHash(), forged));
  }

  private void lockOnFirst(long view) {
    peers.enterView(view);
    peers.deliverProposal(view, first, null);
    peers.deliverCertificate(Phase.PREPARE, view, first);
    assertThat(peers.listVotedHashes(Phase.COMMIT, view)).containsExactly(first.getHeaderHash());
  }

  private void floodWithFutureVotes(int senderId) {
    Signature signature = peers.createVote(senderId, Phase.PREPARE, 0, first).signature();
    for (long offset = 2; offset < 10_000; offset++) {
      Round round = new Round(offset % 3, offset, offset);
      byte[] message = new VoteMessage(Phase.PREPARE, round, Hash.ZERO, signature).toBytes();
      peers.getReplica().getEngine().onMessage(TestKeys.getPublicKey(senderId), message);
    }
  }
}
