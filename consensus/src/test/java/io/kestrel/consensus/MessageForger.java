package io.kestrel.consensus;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.LockedBatch;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.RestartAnswer;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.SignatureSet;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Turns a real engine's output into a liar's: conflicting, false and missing messages. */
final class MessageForger implements Function<AgreementMessage, List<AgreementMessage>> {
  private final TestCluster cluster;
  private final TestReplica replica;

  MessageForger(TestCluster cluster, TestReplica replica) {
    this.cluster = cluster;
    this.replica = replica;
  }

  /** Losing the messages of this phase leaves voters locked across views. */
  static boolean isCommitPhase(AgreementMessage message) {
    return (message instanceof VoteMessage vote && vote.phase() == Phase.COMMIT)
        || (message instanceof CertificateMessage certificate
            && certificate.phase() == Phase.COMMIT);
  }

  @Override
  public List<AgreementMessage> apply(AgreementMessage message) {
    if (message instanceof Proposal proposal && proposal.justification() != null) {
      // A fresh batch in place of the locked one, which only the voters' own locks can stop.
      return List.of(forgeMessage(proposal));
    }
    return switch (cluster.getRandom().nextInt(8)) {
      case 0 -> List.of();
      case 1 -> List.of(forgeMessage(message));
      case 2 -> List.of(forgeMessage(message), message);
      default -> List.of(message);
    };
  }

  /** Returns a validly signed proposal or vote for another batch, or a false claim. */
  AgreementMessage forgeMessage(AgreementMessage message) {
    RandomGenerator random = cluster.getRandom();
    Batch other = TestKeys.createBatch(replica.getTip(), Payload.EMPTY, 0);
    Hash otherHash = other.getHeaderHash();
    return switch (message) {
      case Proposal proposal ->
          new Proposal(
              proposal.view(), sign(Phase.PREPARE, proposal.round(), otherHash), null, other);
      case VoteMessage(Phase phase, Round round, Hash _, Signature _) ->
          new VoteMessage(phase, round, otherHash, sign(phase, round, otherHash));
      case CertificateMessage(Phase phase, Round round, Hash _, SignatureSet signatures) ->
          new CertificateMessage(phase, round, otherHash, signatures);
      case ViewStatus status -> {
        Round round = status.round();
        yield new ViewStatus(
            new Round(
                round.epoch() + random.nextInt(2),
                round.height() + random.nextInt(2) * 1_000_000L,
                round.view() + random.nextInt(2)),
            true,
            random.nextLong(Long.MAX_VALUE),
            random.nextLong(-1, round.view() + 2),
            status.timeoutCertificate(),
            status.suspicion(),
            status.leaderVote());
      }
      case LockedBatch locked -> new LockedBatch(locked.view(), locked.prepareCertificate(), other);
      case RestartAnswer answer ->
          new RestartAnswer(answer.nonce(), random.nextBoolean() ? 0 : Long.MAX_VALUE, List.of());
      default -> message;
    };
  }

  private Signature sign(Phase phase, Round round, Hash headerHash) {
    return cluster.getKeys().signVote(replica.getReplicaId(), phase, round, headerHash);
  }
}
