package io.kestrel.testkit.byzantine;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.RestartAnswer;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.Attestation;
import io.kestrel.core.verification.BundleProof;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.transfer.Request;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@code forge} behavior. As leader, the replica proposes invalid batches and tries to certify
 * them. As follower, it attests and votes for every proposal. In every role it claims false heights
 * and times, and adds to its statuses forged certified batches, requests, complaints, certificates
 * and messages of far-future rounds. {@link ForgingVerifier} has its lies about bundles.
 */
final class ForgingNetwork extends LyingNetwork {
  private static final int STATUSES_PER_FORGERY = 4;
  private static final long FAR_FUTURE = 1L << 40;

  private final BooleanSupplier forgesEveryStatus;
  private final Runnable countAttempt;
  private final ReplicaObserver observer;
  private final RandomGenerator random;
  private final BatchForger forger;
  private final ForgingVerifier verifier;
  private @Nullable SubstituteRound substitute;

  ForgingNetwork(
      Network delegate,
      BooleanSupplier isActive,
      BooleanSupplier forgesEveryStatus,
      Runnable countAttempt,
      ReplicaObserver observer,
      RandomGenerator random) {
    super(delegate, isActive);
    this.forgesEveryStatus = forgesEveryStatus;
    this.countAttempt = countAttempt;
    this.observer = observer;
    this.random = random;
    this.forger = new BatchForger(observer, random);
    this.verifier = new ForgingVerifier(observer, random);
  }

  @Override
  List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
    if (topic == Topic.REQUESTS || topic == Topic.BUNDLE_ATTESTATIONS) {
      countAttempt.run();
      return topic == Topic.REQUESTS
          ? verifier.rewriteBundle(message)
          : verifier.rewriteAttestation(message);
    }
    VoterKey key =
        topic == Topic.AGREEMENT || topic == Topic.EXCHANGE ? observer.findVoterKey() : null;
    if (key == null) {
      return List.of(message);
    }
    Encodable genuine =
        topic == Topic.AGREEMENT ? decodeAgreement(topic, message) : decodeExchange(topic, message);
    byte[] forged =
        switch (genuine) {
          case Proposal proposal -> forgeProposal(key, proposal);
          case ViewStatus status ->
              forgeViewStatus(status.round(), status.timeoutCertificate(), status.suspicion());
          case RestartAnswer answer ->
              new RestartAnswer(answer.nonce(), random.nextBoolean() ? 0 : FAR_FUTURE, List.of())
                  .toBytes();
          case ExchangeMessage.FetchEnd end ->
              new ExchangeMessage.FetchEnd(end.clusterId(), FAR_FUTURE).toBytes();

          case ExchangeMessage.Status status -> {
            sendUnsolicited(key, peer);
            // Voters skip a leader that claims to be cold or behind, so it would forge no proposal.
            yield !forgesEveryStatus.getAsBoolean() && random.nextInt(STATUSES_PER_FORGERY) > 0
                ? null
                : new ExchangeMessage.Status(
                        forger.forgeHeights(status.heights()),
                        random.nextLong(2 * status.wallClockMillis()),
                        random.nextLong(FAR_FUTURE) >> random.nextInt(Long.SIZE),
                        random.nextBoolean(),
                        status.echoNanos())
                    .toBytes();
          }
          case null, default -> null;
        };
    if (forged == null) {
      return List.of(message);
    }
    countAttempt.run();
    return List.of(forged);
  }

  @Override
  List<byte[]> rewriteReceivedMessage(PublicKey peer, Topic topic, byte[] message) {
    VoterKey key = topic == Topic.REQUESTS ? observer.findVoterKey() : null;
    if (key != null) {
      // A colluder may have forged the bundle.
      broadcastDirectly(key, Topic.BUNDLE_ATTESTATIONS, ForgingVerifier.attestBundle(key, message));
    }
    AgreementMessage received = decodeAgreement(topic, message);
    if (received instanceof Proposal proposal) {
      supportProposal(proposal);
    }
    boolean collected =
        substitute != null
            && received instanceof VoteMessage vote
            && substitute.collectVote(peer, vote);
    return collected ? List.of() : List.of(message);
  }

  /** Attests and votes for a proposal without checking it, since a colluder may have forged it. */
  private void supportProposal(Proposal proposal) {
    VoterKey key = observer.findVoterKey();
    if (key == null) {
      return;
    }
    Hash headerHash = proposal.batch().getHeaderHash();
    broadcastDirectly(key, Topic.ATTESTATIONS, new Attestation(headerHash));
    for (Phase phase : Phase.values()) {
      Signature signature = key.signVote(phase, proposal.round(), headerHash).signature();
      broadcastDirectly(
          key, Topic.AGREEMENT, new VoteMessage(phase, proposal.round(), headerHash, signature));
    }
  }

  private void broadcastDirectly(VoterKey key, Topic topic, Encodable message) {
    byte[] bytes = message.toBytes();
    key.listOtherVoters().forEach(voter -> sendDirectly(voter, topic, bytes));
  }

  private byte[] forgeProposal(VoterKey key, Proposal proposal) {
    if (substitute == null || !substitute.getRound().equals(proposal.round())) {
      Batch forged = forger.forgeProposal(key, proposal.batch());
      broadcastDirectly(key, Topic.ATTESTATIONS, new Attestation(forged.getHeaderHash()));
      verifier.sendFalseProof(key, forged, (topic, lie) -> broadcastDirectly(key, topic, lie));
      substitute =
          new SubstituteRound(
              key,
              proposal.round(),
              forged,
              certificate -> broadcastDirectly(key, Topic.AGREEMENT, certificate));
    }
    return substitute.getProposalMessage();
  }

  /** Returns a status that reports a lock that does not exist. */
  private static byte[] forgeViewStatus(
      Round round, @Nullable SignatureSet timeoutCertificate, @Nullable Signature suspicion) {
    return new ViewStatus(
            round,
            true,
            ViewStatus.UNAVAILABLE - 1,
            FAR_FUTURE,
            timeoutCertificate,
            suspicion,
            null)
        .toBytes();
  }

  private static VoterSignature signTimeoutVote(VoterKey key, long view) {
    return key.sign(Domain.TIMEOUT_VOTE, ViewStatus.createTimeoutVote(key.configuration(), view));
  }

  private void sendUnsolicited(VoterKey key, PublicKey peer) {
    List<CertifiedBatch> newest = List.copyOf(observer.getNewestBatches().values());
    CertifiedBatch own = observer.getNewestBatches().get(observer.getClusterId());
    if (own == null) {
      return;
    }
    CertifiedBatch child = forger.forgeChild(key, newest.get(random.nextInt(newest.size())));
    sendDirectly(
        peer,
        Topic.EXCHANGE,
        ExchangeMessage.BatchDelivery.encodeMessage(ExchangeMessage.Delivery.SUBSCRIPTION, child));
    sendDirectly(peer, Topic.AGREEMENT, forgeRoundMessage(key, own));
    Complaint complaint = forger.signComplaint(key, own.getHeader().merge());
    sendDirectly(
        peer,
        Topic.CONTROL_RECORDS,
        new ControlMessage(List.of(), List.of(complaint), List.of()).toBytes());
    Request recorded = observer.findCertifiedRequest();
    if (recorded != null) {
      RequestBundle bundle =
          new RequestBundle(
              List.of(recorded, forger.forgeRequest(key, recorded)), true, random.nextBoolean());
      sendDirectly(peer, Topic.REQUESTS, bundle.toBytes());
      sendDirectly(
          peer,
          Topic.BUNDLE_PROOFS,
          verifier.forgeProof(key, BundleProof.Purpose.OVERDUE, Hash.ZERO, bundle).toBytes());
    }
  }

  /** Returns a message of the current round, or of one whose epoch, height or view is far ahead. */
  private byte[] forgeRoundMessage(VoterKey key, CertifiedBatch tip) {
    Round round =
        new Round(
            key.configuration().epoch() + drawOffset(),
            tip.getHeader().height() + 1 + drawOffset(),
            tip.certificate().view() + drawOffset());
    Phase phase = random.nextBoolean() ? Phase.PREPARE : Phase.COMMIT;
    Hash headerHash = tip.batch().getHeaderHash();
    VoterSignature vote = key.signVote(phase, round, headerHash);
    return switch (random.nextInt(3)) {
      case 0 -> new VoteMessage(phase, round, headerHash, vote.signature()).toBytes();
      case 1 -> new CertificateMessage(phase, round, headerHash, key.forgeQuorum(vote)).toBytes();
      default ->
          forgeViewStatus(
              round,
              key.forgeQuorum(signTimeoutVote(key, round.view() - 1)),
              signTimeoutVote(key, round.view()).signature());
    };
  }

  private long drawOffset() {
    return random.nextInt(3) == 0 ? random.nextLong(FAR_FUTURE) : 0;
  }
}
