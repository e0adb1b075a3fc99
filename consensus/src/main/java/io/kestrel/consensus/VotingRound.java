package io.kestrel.consensus;

import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.LockedBatch;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in one {@link Round}.
 *
 * <ol>
 *   <li>The leader sends a proposal, which is also its prepare vote.
 *   <li>A voter prepares it, if its lock allows that and the batch is valid.
 *   <li>On a prepare certificate, a voter stores the batch, locks, and sends its commit vote.
 *   <li>On a commit certificate, it commits the batch.
 * </ol>
 *
 * <p>The locking rule is that of Tendermint (Buchman, Kwon and Milosevic, 2018). Every event adds a
 * fact and calls {@link #advance}, so the order in which they arrive does not matter.
 */
final class VotingRound {
  /** Receives what a round learns about the leader and the other voters. */
  interface Listener extends VoteTally.Listener {
    void onProposalRejected(String reason);
  }

  private final Round round;
  private final VoterSet voters;
  private final int leaderIndex;
  private final AgreementHost host;
  private final VoteRouting routing;
  private final VoteGate gate;
  private final Listener listener;
  private final VoteTally prepareTally;
  private final VoteTally commitTally;

  /** The phases whose certificate the leader has broadcast, so that nobody waits for a vote. */
  private final Set<Phase> announcedPhases = EnumSet.noneOf(Phase.class);

  private @Nullable Proposal proposal;
  private boolean validationStarted;
  private boolean prepareStarted;
  private boolean prepareCertificateSent;
  private boolean lockStarted;
  private boolean lockedBatchSent;
  private boolean catchUpRequested;
  private boolean closed;

  VotingRound(
      Round round,
      VoterSet voters,
      AgreementHost host,
      VoteRouting routing,
      VoteGate gate,
      Listener listener) {
    this.round = round;
    this.voters = voters;
    this.leaderIndex = voters.getLeaderIndex(round.view());
    this.host = host;
    this.routing = routing;
    this.gate = gate;
    this.listener = listener;
    this.prepareTally = new VoteTally(Phase.PREPARE, round, voters, listener);
    this.commitTally = new VoteTally(Phase.COMMIT, round, voters, listener);
  }

  Round getRound() {
    return round;
  }

  int getLeaderIndex() {
    return leaderIndex;
  }

  boolean isLeader() {
    return leaderIndex == voters.getOwnIndex();
  }

  boolean hasProposal() {
    return proposal != null;
  }

  boolean hasCommitCertificate() {
    return commitTally.findCertificate() != null;
  }

  /** Returns whether this replica's next vote waits for its own check, imports or disk. */
  boolean isOwnVotePending() {
    return lockStarted
        ? commitTally.findVote(voters.getOwnIndex()) == null
        : validationStarted && prepareTally.findVote(voters.getOwnIndex()) == null;
  }

  boolean mayVote() {
    return voters.canSign() && gate.mayVote(round);
  }

  boolean mayPropose() {
    return isLeader() && !prepareStarted && isActive() && mayVote();
  }

  @Nullable SignedVote findLeaderVote() {
    return prepareTally.findVote(leaderIndex);
  }

  void close() {
    closed = true;
    gate.cancelPendingVotes();
  }

  /** Proposes {@code batch}, if {@link #mayPropose} and this replica's own lock allow it. */
  void propose(Batch batch, @Nullable Certificate justification) {
    if (!mayPropose() || !isAllowedByLock(batch, justification)) {
      return;
    }
    prepareStarted = true;
    gate.signPrepareVote(
        voters,
        round,
        batch.getHeaderHash(),
        signature -> {
          proposal = new Proposal(round.view(), signature, justification, batch);
          voters.broadcast(proposal);
          prepareTally.addOwnVote(batch.getHeaderHash(), signature);
        });
  }

  /** Handles a proposal of this round's leader, or throws {@link VerificationException}. */
  void onProposal(Proposal received) {
    Batch batch = received.batch();
    prepareTally.addVote(
        batch.getHeaderHash(), new VoterSignature(leaderIndex, received.signature()));
    if (proposal != null) {
      return;
    }
    Certificate justification = received.justification();
    if (justification != null && !isLockedOn(batch)) {
      voters.verifyPrepareCertificate(Lock.create(batch, justification));
    }
    proposal = received;
    advance();
  }

  void onVote(int senderIndex, VoteMessage message) {
    getTally(message.phase())
        .addVote(message.headerHash(), new VoterSignature(senderIndex, message.signature()));
    advance();
  }

  void onCertificate(int senderIndex, CertificateMessage message) {
    getTally(message.phase()).addCertificate(message);
    if (senderIndex == leaderIndex && routing.requiresCertificateBroadcast()) {
      announcedPhases.add(message.phase());
    }
    advance();
  }

  /** Answers once between retransmissions: the request is a few bytes, the answer up to 4 MiB. */
  void onLockRequest() {
    LockedBatch locked = lockedBatchSent ? null : gate.findLockedBatch(round);
    if (locked != null) {
      lockedBatchSent = true;
      voters.send(leaderIndex, locked);
    }
  }

  /** Compares the leader's prepare vote, as another voter received it, with this replica's copy. */
  void onRelayedLeaderVote(SignedVote vote) {
    if (vote.getVoterIndex() == leaderIndex) {
      prepareTally.detectEquivocation(vote);
    }
  }

  /**
   * Passes on the certificate of this height if this replica's commit vote was never sent. A
   * collector that liars have left short of a quorum waits for that vote.
   */
  void onHeightCertified(ChainTip tip) {
    Certificate certificate = tip.certificate();
    if (!announcedPhases.contains(Phase.COMMIT)
        && certificate != null
        && tip.header().height() == round.height()
        && mayVote()
        && commitTally.findVote(voters.getOwnIndex()) == null) {
      Round certified = new Round(round.epoch(), round.height(), certificate.view());
      voters.multicast(
          new CertificateMessage(
              Phase.COMMIT, certified, tip.headerHash(), certificate.signatures()),
          index -> routing.isCollector(index, leaderIndex));
    }
  }

  /** Takes every step that the facts so far allow. */
  void advance() {
    if (!isActive()) {
      return;
    }
    CertificateMessage committed = commitTally.findCertificate();
    CertificateMessage prepared = prepareTally.findCertificate();
    if (committed != null) {
      commit(committed);
    } else if (proposal != null && prepared != null) {
      onPrepared(proposal.batch(), prepared);
    } else if (proposal != null && !prepareStarted && !validationStarted && mayVote()) {
      validateProposal(proposal);
    }
  }

  /** Repeats what this replica has sent in this round, since any message can be lost. */
  void retransmit() {
    lockedBatchSent = false;
    if (isLeader() && proposal != null) {
      voters.multicast(proposal, index -> prepareTally.findVote(index) == null);
    }
    CertificateMessage prepared = prepareTally.findCertificate();
    if (prepareCertificateSent && prepared != null) {
      voters.multicast(prepared, index -> commitTally.findVote(index) == null);
    }
    if (!isLeader() && prepareStarted) {
      sendOwnVote(Phase.PREPARE);
    }
    if (lockStarted) {
      sendOwnVote(Phase.COMMIT);
    }
  }

  /** The host's tip can move, by catch-up, before the engine is told and closes the round. */
  private boolean isActive() {
    return !closed && host.getTip().header().height() + 1 == round.height();
  }

  private void validateProposal(Proposal received) {
    validationStarted = true;
    Batch batch = received.batch();
    if (!isAllowedByLock(batch, received.justification())) {
      listener.onProposalRejected(
          "its proposal conflicts with lockView=" + gate.getLockView(round.height()));
    } else if (received.justification() != null || isLockedOn(batch)) {
      prepare(batch);
    } else {
      host.validateBatch(
          batch,
          () -> prepare(batch),
          reason -> {
            if (isActive()) {
              listener.onProposalRejected("its proposal is invalid: " + reason);
            }
          });
    }
  }

  private void prepare(Batch batch) {
    if (!prepareStarted && isActive() && mayVote()) {
      prepareStarted = true;
      Hash headerHash = batch.getHeaderHash();
      gate.signPrepareVote(
          voters, round, headerHash, signature -> castVote(Phase.PREPARE, headerHash, signature));
    }
  }

  private void onPrepared(Batch batch, CertificateMessage prepared) {
    if (isLeader() && routing.requiresCertificateBroadcast() && !prepareCertificateSent) {
      prepareCertificateSent = true;
      voters.broadcast(prepared);
    }
    if (lockStarted || !mayVote() || !prepared.headerHash().equals(batch.getHeaderHash())) {
      return;
    }
    lockStarted = true;
    // The certificate is of the highest view so far, so it satisfies any lock. Collectors that
    // liars have left short of a quorum still need this vote.
    if (!announcedPhases.contains(Phase.PREPARE)) {
      prepare(batch);
    }
    Lock lock = Lock.create(batch, new Certificate(round.view(), prepared.signatures()));
    host.storeBatch(batch, () -> takeLock(lock));
  }

  private void takeLock(Lock lock) {
    if (isActive() && mayVote()) {
      Hash headerHash = lock.vote().headerHash();
      gate.signCommitVote(
          voters, round, lock, signature -> castVote(Phase.COMMIT, headerHash, signature));
    }
  }

  private void castVote(Phase phase, Hash headerHash, Signature signature) {
    getTally(phase).addOwnVote(headerHash, signature);
    sendOwnVote(phase);
    advance();
  }

  private void sendOwnVote(Phase phase) {
    SignedVote vote = getTally(phase).findVote(voters.getOwnIndex());
    if (vote != null) {
      voters.multicast(
          new VoteMessage(phase, round, vote.vote().headerHash(), vote.signature().signature()),
          index -> routing.isCollector(index, leaderIndex));
    }
  }

  private void commit(CertificateMessage committed) {
    Batch batch =
        proposal != null && proposal.batch().getHeaderHash().equals(committed.headerHash())
            ? proposal.batch()
            : host.findStoredBatch(committed.headerHash());
    if (batch == null) {
      if (!catchUpRequested && !isLeader()) {
        catchUpRequested = true;
        host.requestCatchUp(voters.getIdentityKey(leaderIndex), round.height());
      }
      return;
    }
    close();
    if (isLeader()) {
      announceCommit(batch, committed);
    }
    host.commitBatch(batch, new Certificate(round.view(), committed.signatures()));
  }

  /** The leader may be leaving, so the end of an epoch goes to the voters of both epochs. */
  private void announceCommit(Batch batch, CertificateMessage committed) {
    Configuration next =
        batch.getHeader().nextConfigurationHash() == null
            ? null
            : batch.decodePayload().nextConfiguration();
    if (next != null || routing.requiresCertificateBroadcast()) {
      voters.broadcast(committed);
    }
    if (next != null) {
      for (Voter voter : next.voters()) {
        if (voters.findIndex(voter.getIdentityKey()) == VoterSet.NOT_A_VOTER) {
          host.send(voter.getIdentityKey(), committed.toBytes());
        }
      }
    }
  }

  private boolean isLockedOn(Batch batch) {
    Lock lock = gate.findLock(round.height());
    return lock != null && lock.vote().headerHash().equals(batch.getHeaderHash());
  }

  private boolean isAllowedByLock(Batch batch, @Nullable Certificate justification) {
    long certifiedView = justification == null ? ViewStatus.NO_LOCK : justification.view();
    return gate.isAllowedByLock(round.height(), batch.getHeaderHash(), certifiedView);
  }

  private VoteTally getTally(Phase phase) {
    return phase == Phase.PREPARE ? prepareTally : commitTally;
  }
}
