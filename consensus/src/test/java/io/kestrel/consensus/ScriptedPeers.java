package io.kestrel.consensus;

import static java.util.Objects.requireNonNull;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.RestartAnswer;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plays voters 0 to 2 of a cluster of four around the real engine of voter 3. */
final class ScriptedPeers {
  static final int REAL_REPLICA_ID = 3;

  private static final List<Integer> PEER_IDS = List.of(0, 1, 2);

  private final Configuration configuration =
      TestKeys.createConfiguration(0, TestKeys.listReplicaIds(4));
  private final TestCluster cluster;
  private final List<AgreementMessage> sentMessages = new ArrayList<>();
  private TestReplica replica;

  /** Starts the real replica, and lets it resume from a formatted disk. */
  ScriptedPeers(String engineName) {
    cluster = new TestCluster(engineName, 1, configuration);
    PEER_IDS.forEach(cluster.getChecker()::markFaulty);
    replica = cluster.startReplica(REAL_REPLICA_ID, TestDisk.createFormatted());
    answerRestart();
  }

  TestCluster getCluster() {
    return cluster;
  }

  TestReplica getReplica() {
    return replica;
  }

  /** Cuts the real replica's power, and lets it resume from its log. */
  void restartReplica() {
    replica = cluster.startReplica(REAL_REPLICA_ID, cluster.cutPower(replica));
    answerRestart();
  }

  Batch createBatch(long variant) {
    return TestKeys.createBatch(replica.getTip(), Payload.EMPTY, variant);
  }

  /** Delivers {@code message}, and lets the replica's disk writes finish. */
  void deliverMessage(int senderId, AgreementMessage message) {
    replica.getEngine().onMessage(TestKeys.getPublicKey(senderId), message.toBytes());
    cluster.getClock().advanceMillis(2);
  }

  Proposal createProposal(long view, Batch batch, @Nullable Certificate justification) {
    VoteMessage vote = createVote((int) (view % 4), Phase.PREPARE, view, batch);
    return new Proposal(view, vote.signature(), justification, batch);
  }

  void deliverProposal(long view, Batch batch, @Nullable Certificate justification) {
    deliverMessage((int) (view % 4), createProposal(view, batch, justification));
  }

  VoteMessage createVote(int replicaId, Phase phase, long view, Batch batch) {
    Round round = new Round(0, batch.getHeader().height(), view);
    Hash hash = batch.getHeaderHash();
    return new VoteMessage(
        phase, round, hash, cluster.getKeys().signVote(replicaId, phase, round, hash));
  }

  Certificate createCertificate(Phase phase, long view, Batch batch) {
    return new Certificate(
        view,
        new SignatureSet(
            PEER_IDS.stream()
                .map(id -> new VoterSignature(id, createVote(id, phase, view, batch).signature()))
                .toList()));
  }

  void deliverCertificate(Phase phase, long view, Batch batch) {
    deliverCertificate(phase, batch, createCertificate(phase, view, batch));
  }

  void deliverCertificate(Phase phase, Batch batch, Certificate certificate) {
    Round round = new Round(0, batch.getHeader().height(), certificate.view());
    deliverMessage(
        0, new CertificateMessage(phase, round, batch.getHeaderHash(), certificate.signatures()));
  }

  /**
   * Returns a status whose timeout certificate is signed by the first {@code signerCount} peers.
   */
  ViewStatus createStatus(long view, int signerCount, long lockView) {
    Encodable timeoutVote = ViewStatus.createTimeoutVote(configuration, view - 1);
    SigningContext signing = cluster.getKeys().getSigningContext();
    List<VoterSignature> signatures =
        PEER_IDS.subList(0, signerCount).stream()
            .map(
                id ->
                    new VoterSignature(
                        id,
                        signing.sign(TestKeys.getPrivateKey(id), Domain.TIMEOUT_VOTE, timeoutVote)))
            .toList();
    Round round = new Round(0, replica.getHeight() + 1, view);
    return new ViewStatus(round, true, 0, lockView, new SignatureSet(signatures), null, null);
  }

  void enterView(long view) {
    deliverMessage(0, createStatus(view, 2, ViewStatus.NO_LOCK));
  }

  /** Lists the distinct messages of {@code type} that the real replica has sent. */
  <T> List<T> listSentMessages(Class<T> type) {
    return sentMessages.stream().filter(type::isInstance).map(type::cast).distinct().toList();
  }

  long countSentMessages(Class<?> type) {
    return sentMessages.stream().filter(type::isInstance).count();
  }

  /** Lists the batches for which the real replica has sent a vote in {@code view}. */
  List<Hash> listVotedHashes(Phase phase, long view) {
    return listSentMessages(VoteMessage.class).stream()
        .filter(vote -> vote.phase() == phase && vote.round().view() == view)
        .map(VoteMessage::headerHash)
        .toList();
  }

  private void answerRestart() {
    replica.setOutputFilter(
        message -> {
          sentMessages.add(message);
          return List.of();
        });
    RestartNonce nonce = requireNonNull(replica.findPendingNonce());
    PEER_IDS.forEach(id -> deliverMessage(id, new RestartAnswer(nonce, 0, List.of())));
    cluster.waitUntil(() -> replica.getEngine().getStatus().voting(), 2_000);
  }
}
