package io.kestrel.testkit.byzantine;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.EquivocationNotice;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.evidence.Phase;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@code equivocate} behavior. Each round has two valid batches, which differ in one restart
 * nonce, and each voter is assigned one of them. As leader, the replica proposes to each voter its
 * batch and tries to certify both. In every role it votes for both in both phases, the receiver's
 * batch first. The pair and the assignment depend on the round alone, so liars collude without
 * exchanging a message.
 */
final class EquivocatingNetwork extends LyingNetwork {
  private static final RestartNonce MARKER = new RestartNonce(0, 0);

  private final ReplicaObserver observer;
  private final Runnable countAttempt;
  private @Nullable Round votedRound;
  private @Nullable SubstituteRound substitute;

  EquivocatingNetwork(
      Network delegate, BooleanSupplier isActive, Runnable countAttempt, ReplicaObserver observer) {
    super(delegate, isActive);
    this.observer = observer;
    this.countAttempt = countAttempt;
  }

  @Override
  List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
    return switch (decodeAgreement(topic, message)) {
      case Proposal proposal -> List.of(selectProposal(peer, proposal, message));
      case VoteMessage vote when vote.round().equals(votedRound) -> List.of();
      // A status would relay the leader's vote, which is evidence against a colluding leader.
      case ViewStatus status ->
          List.of(
              new ViewStatus(
                      status.round(),
                      status.voting(),
                      status.syncNanos(),
                      ViewStatus.NO_LOCK,
                      status.timeoutCertificate(),
                      null,
                      null)
                  .toBytes());
      case EquivocationNotice _ -> List.of();
      case null, default -> List.of(message);
    };
  }

  @Override
  List<byte[]> rewriteReceivedMessage(PublicKey peer, Topic topic, byte[] message) {
    AgreementMessage received = decodeAgreement(topic, message);
    if (received instanceof Proposal proposal) {
      voteForBoth(proposal);
    }
    boolean collected =
        received instanceof VoteMessage vote
            && substitute != null
            && substitute.collectVote(peer, vote);
    return collected ? List.of() : List.of(message);
  }

  private byte[] selectProposal(PublicKey peer, Proposal proposal, byte[] message) {
    Round round = proposal.round();
    VoterKey key = observer.findVoterKey();
    if (key == null) {
      return message;
    }
    if (substitute == null || !substitute.getRound().equals(round)) {
      substitute =
          new SubstituteRound(
              key,
              round,
              toggleMarker(proposal.batch()),
              certificate -> sendCertificate(key, certificate));
      voteForBoth(proposal);
    }
    return isAssignedOtherBatch(peer, round) ? substitute.getProposalMessage() : message;
  }

  private void sendCertificate(VoterKey key, CertificateMessage certificate) {
    for (PublicKey voter : key.listOtherVoters()) {
      if (isAssignedOtherBatch(voter, certificate.round())) {
        sendDirectly(voter, Topic.AGREEMENT, certificate.toBytes());
      }
    }
  }

  private void voteForBoth(Proposal proposal) {
    Round round = proposal.round();
    VoterKey key = observer.findVoterKey();
    if (key == null || round.equals(votedRound)) {
      return;
    }
    votedRound = round;
    countAttempt.run();
    List<Batch> batches = List.of(proposal.batch(), toggleMarker(proposal.batch()));
    // A follower holds the batch that it was assigned; a leader holds its engine's.
    PublicKey self = key.configuration().voters().get(key.voterIndex()).getIdentityKey();
    boolean leading = substitute != null && substitute.getRound().equals(round);
    boolean holdsOtherBatch = !leading && isAssignedOtherBatch(self, round);
    for (Phase phase : Phase.values()) {
      List<byte[]> votes =
          batches.stream()
              .map(Batch::getHeaderHash)
              .map(
                  hash ->
                      new VoteMessage(
                              phase, round, hash, key.signVote(phase, round, hash).signature())
                          .toBytes())
              .toList();
      for (PublicKey voter : key.listOtherVoters()) {
        boolean sameBatch = isAssignedOtherBatch(voter, round) == holdsOtherBatch;
        List<byte[]> ordered = sameBatch ? votes : votes.reversed();
        // A leader's second vote would expose it at once.
        ordered
            .subList(0, leading ? 1 : 2)
            .forEach(vote -> sendDirectly(voter, Topic.AGREEMENT, vote));
      }
    }
  }

  private static boolean isAssignedOtherBatch(PublicKey voter, Round round) {
    return new SplittableRandom(voter.hashCode() * 31L + round.height() * 1_009 + round.view())
        .nextBoolean();
  }

  private static Batch toggleMarker(Batch batch) {
    BatchEditor editor = new BatchEditor(batch);
    if (!editor.nonces.remove(MARKER)) {
      editor.nonces.add(MARKER);
    }
    return editor.createBatch();
  }
}
