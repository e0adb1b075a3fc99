package io.kestrel.consensus;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.EquivocationNotice;
import io.kestrel.consensus.message.LockRequest;
import io.kestrel.consensus.message.LockedBatch;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.RestartAnswer;
import io.kestrel.consensus.message.RestartQuery;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.RoundMessage;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Agreement with a stable leader, one height at a time. This class follows the host's tip and the
 * {@link ViewSynchronizer}'s view, keeps one {@link VotingRound} for them, and routes messages and
 * timers. docs/agreement.md has the protocol and its safety argument.
 */
final class TwoPhaseEngine implements AgreementEngine, VotingRound.Listener {
  /**
   * Each batch writes one lock, so a quorum has synced this often during one sync of the leader.
   */
  private static final int MAX_PENDING_WRITE_COUNT = 64;

  private final AgreementHost host;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final VoteRouting routing;
  private final VoteGate gate;
  private final RestartGuard restartGuard;
  private final FailureDetector detector;
  private final Function<Configuration, VoterSet> voterSetFactory;
  private final FutureMessageBuffer futureMessages;
  private final LeaderSkipRule skipRule;

  // Replaced with each epoch.
  private VoterSet voters;
  private VoteHistory history;
  private ViewSynchronizer synchronizer;

  // Replaced with each view.
  private @Nullable LeaderRole leaderRole;
  private boolean viewHasCommitted;
  private boolean viewIsSkipped;
  private boolean leaderEquivocated;
  private WithholdingDetector withholding = new WithholdingDetector();

  // Replaced with each round.
  private VotingRound votingRound;
  private long lastTransmissionNanos;

  /** The leader of the last view with a commit, while only skipped views have followed that. */
  private int replacedLeaderIndex = VoterSet.NOT_A_VOTER;

  private boolean started;
  private boolean probeScheduled;

  TwoPhaseEngine(
      AgreementHost host,
      Scheduler scheduler,
      Diagnostics diagnostics,
      VoteRouting routing,
      VoteGate gate,
      RestartGuard restartGuard,
      FailureDetector detector,
      Function<Configuration, VoterSet> voterSetFactory) {
    this.host = host;
    this.scheduler = scheduler;
    this.diagnostics = diagnostics;
    this.routing = routing;
    this.gate = gate;
    this.restartGuard = restartGuard;
    this.detector = detector;
    this.voterSetFactory = voterSetFactory;
    this.futureMessages = new FutureMessageBuffer(diagnostics);
    this.skipRule = new LeaderSkipRule(host);
    voters = voterSetFactory.apply(host.getTip().nextConfiguration());
    history = new VoteHistory(voters.getVoterCount());
    synchronizer = new ViewSynchronizer(voters, scheduler, gate.getState());
    votingRound = createVotingRound();
  }

  @Override
  public void start() {
    started = true;
    enterEpoch();
    restartGuard.start();
    scheduler.schedulePeriodically(detector.getTickNanos(), this::onTick);
  }

  @Override
  public void onMessage(PublicKey sender, byte[] bytes) {
    AgreementMessage message = ByteReader.decode(bytes, AgreementMessage::decode);
    if (started) {
      dispatchMessage(sender, message, bytes.length);
    }
  }

  @Override
  public void onPeerDisconnected(PublicKey peer) {
    int voterIndex = voters.findIndex(peer);
    if (voterIndex != VoterSet.NOT_A_VOTER) {
      detector.onVoterConnectionChanged(voterIndex, false);
      if (voterIndex == votingRound.getLeaderIndex()) {
        suspectView("its connection broke");
      }
    }
  }

  @Override
  public void onChainAdvanced(List<RestartNonce> nonces) {
    if (started) {
      restartGuard.onChainAdvanced(nonces);
      followTip();
      advanceRound();
    }
  }

  @Override
  public void onBatchDue() {
    if (started) {
      followTip();
      proposeIfLeader();
    }
  }

  @Override
  public void suspectLeader(String reason) {
    if (!votingRound.isLeader() && detector.isLeaderAccountable()) {
      suspectView(reason);
    }
  }

  @Override
  public void handOverLeadership() {
    if (votingRound.isLeader()) {
      suspectView("it hands over");
    }
  }

  @Override
  public boolean isRestartComplete() {
    return gate.isDurablyOpen();
  }

  @Override
  public @Nullable BatchHeader findLockedHeader() {
    Lock lock = gate.findLock(host.getTip().header().height() + 1);
    Batch batch = lock == null ? null : host.findStoredBatch(lock.vote().headerHash());
    return batch == null ? null : batch.getHeader();
  }

  @Override
  public AgreementStatus getStatus() {
    Round round = votingRound.getRound();
    PublicKey leader = voters.getIdentityKey(votingRound.getLeaderIndex());
    return new AgreementStatus(round.epoch(), round.view(), leader, isVoting());
  }

  @Override
  public LeaderTimeouts getLeaderTimeouts() {
    return detector.getLeaderTimeouts();
  }

  @Override
  public void onVote(SignedVote vote) {
    history.recordVote(vote);
    if (vote.getVoterIndex() == voters.getOwnIndex()) {
      detector.onActivity();
    }
  }

  @Override
  public void onEquivocation(Equivocation equivocation) {
    if (equivocation.getVoterIndex() != votingRound.getLeaderIndex()) {
      host.reportEquivocation(equivocation);
    } else if (!leaderEquivocated) {
      host.reportEquivocation(equivocation);
      leaderEquivocated = true;
      voters.broadcast(new EquivocationNotice(equivocation));
      suspectView("it equivocated");
    }
  }

  @Override
  public void onProposalRejected(String reason) {
    diagnostics.recordRejection(
        "agreement_proposal_rejected", "%s: %s", votingRound.getRound(), reason);
    suspectView(reason);
  }

  private boolean isVoting() {
    return gate.isOpen() && voters.canSign();
  }

  private void followTip() {
    ChainTip tip = host.getTip();
    Round round = votingRound.getRound();
    if (tip.header().height() < round.height()) {
      return;
    }
    detector.onCommit();
    skipRule.onCommit();
    if (routing.requiresCertificateBroadcast() && votingRound.hasProposal()) {
      withholding.recordRound(votingRound.hasCommitCertificate());
    }
    votingRound.onHeightCertified(tip);
    if (tip.nextConfiguration().epoch() != round.epoch()) {
      enterEpoch();
      return;
    }
    Certificate certificate = tip.certificate();
    viewHasCommitted |= certificate != null && certificate.view() == round.view();
    if (leaderRole != null) {
      leaderRole.onHeightChanged();
    }
    replaceVotingRound();
    replayFutureMessages();
  }

  private void enterEpoch() {
    PublicKey previousLeader = voters.getIdentityKey(votingRound.getLeaderIndex());
    voters = voterSetFactory.apply(host.getTip().nextConfiguration());
    history = new VoteHistory(voters.getVoterCount());
    synchronizer = new ViewSynchronizer(voters, scheduler, gate.getState());
    restartGuard.onEpochStarted();
    detector.onEpochStarted(voters);
    futureMessages.retainSenders(voters);
    replacedLeaderIndex = VoterSet.NOT_A_VOTER;
    enterView();
    if (!previousLeader.equals(voters.getIdentityKey(votingRound.getLeaderIndex()))) {
      trySkipView();
    }
    replayFutureMessages();
  }

  private void followView() {
    if (synchronizer.getView() == votingRound.getRound().view()) {
      return;
    }
    int leaderIndex = voters.getLeaderIndex(synchronizer.getView());
    diagnostics.recordEvent(
        "view_changed",
        "epoch=%d view=%d leader=%s",
        voters.getConfiguration().epoch(),
        synchronizer.getView(),
        voters.getConfiguration().voters().get(leaderIndex).member().name());
    detector.onViewChanged(synchronizer.getView(), leaderIndex, voters.getConfiguration());
    scheduler.schedule(detector.getAnnouncementTimeoutNanos(), this::checkLeader);
    if (viewHasCommitted) {
      replacedLeaderIndex = votingRound.getLeaderIndex();
    } else if (!viewIsSkipped) {
      replacedLeaderIndex = VoterSet.NOT_A_VOTER;
    }
    enterView();
    if (leaderRole != null && replacedLeaderIndex != VoterSet.NOT_A_VOTER) {
      leaderRole.skipReportsOfFailedVoters(replacedLeaderIndex);
    }
    if (!trySkipView()) {
      broadcastStatus();
    }
    replayFutureMessages();
  }

  /** Suspects the view that has just started if the rule skips it, and returns whether it did. */
  private boolean trySkipView() {
    Configuration configuration = voters.getConfiguration();
    String reason =
        skipRule.takeSkipReason(
            configuration, configuration.voters().get(votingRound.getLeaderIndex()));
    if (reason == null || !isVoting()) {
      return false;
    }
    viewIsSkipped = true;
    suspectView(reason);
    return true;
  }

  private void enterView() {
    replaceVotingRound();
    long view = synchronizer.getView();
    viewHasCommitted = view == 0;
    viewIsSkipped = false;
    leaderEquivocated = false;
    withholding = new WithholdingDetector();
    leaderRole = null;
    if (votingRound.isLeader()) {
      LeaderRole role = new LeaderRole(host, voters, gate, view);
      leaderRole = role;
      scheduler.schedule(
          detector.getGraceNanos(),
          () -> {
            role.onGraceElapsed();
            proposeIfLeader();
          });
    }
  }

  private void replaceVotingRound() {
    votingRound.close();
    votingRound = createVotingRound();
    lastTransmissionNanos = scheduler.getMonotonicNanos();
    recordView();
  }

  private VotingRound createVotingRound() {
    long height = host.getTip().header().height() + 1;
    Round round = new Round(voters.getConfiguration().epoch(), height, synchronizer.getView());
    return new VotingRound(round, voters, host, routing, gate, this);
  }

  private void recordView() {
    if (voters.canSign()) {
      gate.enterView(votingRound.getRound(), synchronizer.findTimeoutCertificate());
    }
  }

  /** Takes the steps that waited for the restart protocol or for a new round. */
  private void advanceRound() {
    recordView();
    votingRound.advance();
    proposeIfLeader();
  }

  private void proposeIfLeader() {
    if (leaderRole != null) {
      leaderRole.proposeIfReady(votingRound);
    }
  }

  private void replayFutureMessages() {
    if (!futureMessages.isEmpty()) {
      for (var entry : futureMessages.takeEntriesThrough(votingRound.getRound().height())) {
        dispatchMessage(entry.sender(), entry.message(), entry.sizeBytes());
      }
    }
  }

  private void dispatchMessage(PublicKey sender, AgreementMessage message, int sizeBytes) {
    followTip();
    // Also a replica that has been removed answers, since it may alone hold the last certificate.
    if (message instanceof ViewStatus status && status.round().isBefore(votingRound.getRound())) {
      host.send(sender, createStatus().toBytes());
    }
    int senderIndex = voters.findIndex(sender);
    if (senderIndex == VoterSet.NOT_A_VOTER || senderIndex == voters.getOwnIndex()) {
      diagnostics.countEvent("agreement_message_from_non_voter");
      return;
    }
    detector.onVoterConnectionChanged(senderIndex, true);
    try {
      switch (message) {
        case RoundMessage roundMessage -> routeByRound(senderIndex, roundMessage, sizeBytes);
        case RestartQuery query -> answerRestartQuery(senderIndex, query);
        case RestartAnswer answer -> restartGuard.onAnswer(voters, senderIndex, answer);
        case EquivocationNotice notice -> onEquivocationNotice(notice.equivocation());
      }
    } catch (VerificationException exception) {
      diagnostics.recordRejection(
          "agreement_message_invalid",
          "%s from voterIndex=%d: %s",
          message.getType(),
          senderIndex,
          String.valueOf(exception.getMessage()));
      host.reportInvalidMessage(sender, sizeBytes);
    }
  }

  private void routeByRound(int senderIndex, RoundMessage message, int sizeBytes) {
    PublicKey sender = voters.getIdentityKey(senderIndex);
    Round round = message.round();
    if (message instanceof ViewStatus status && round.epoch() == votingRound.getRound().epoch()) {
      onStatus(senderIndex, status);
    }
    Round current = votingRound.getRound();
    if (round.height() > current.height()) {
      futureMessages.addEntry(new FutureMessageBuffer.Entry(sender, message, sizeBytes));
      // A message of the next height can overtake the last votes on a proposal; that is no gap.
      if (round.height() - 1 > current.height()
          || !votingRound.hasProposal()
          || message instanceof ViewStatus) {
        host.requestCatchUp(sender, round.height() - 1);
      }
      if (message instanceof Proposal) {
        probeForCertificate();
      }
    } else if (round.equals(current)) {
      handleCurrentMessage(senderIndex, message);
    } else if (round.epoch() == current.epoch() && round.height() == current.height()) {
      if (message instanceof CertificateMessage certificate
          && certificate.phase() == Phase.COMMIT) {
        host.requestCatchUp(sender, round.height());
      }
      if (round.view() > current.view()) {
        futureMessages.addEntry(new FutureMessageBuffer.Entry(sender, message, sizeBytes));
        // The sender answers a status of an earlier view with its timeout certificate.
        voters.send(senderIndex, createStatus());
      }
    }
  }

  /**
   * The leader has moved on. If its certificate does not follow, the other voters' answers show who
   * has it.
   */
  private void probeForCertificate() {
    if (!probeScheduled) {
      probeScheduled = true;
      Round round = votingRound.getRound();
      scheduler.schedule(
          detector.getProbeDelayNanos(),
          () -> {
            probeScheduled = false;
            if (round.equals(votingRound.getRound())) {
              broadcastStatus();
            }
          });
    }
  }

  private void handleCurrentMessage(int senderIndex, RoundMessage message) {
    Round round = votingRound.getRound();
    boolean fromLeader = senderIndex == votingRound.getLeaderIndex();
    switch (message) {
      case Proposal proposal when fromLeader -> {
        detector.onProposal();
        votingRound.onProposal(proposal);
      }
      case VoteMessage vote -> votingRound.onVote(senderIndex, vote);
      case CertificateMessage certificate -> votingRound.onCertificate(senderIndex, certificate);
      case ViewStatus status -> {
        if (votingRound.isLeader()) {
          voters.send(senderIndex, createStatus());
        } else if (fromLeader) {
          detector.onActivity();
        }
        if (status.leaderVote() != null) {
          votingRound.onRelayedLeaderVote(status.leaderVote());
        }
      }
      case LockRequest _ when fromLeader -> votingRound.onLockRequest();
      case LockedBatch locked when leaderRole != null -> {
        leaderRole.onLockedBatch(round, locked);
        proposeIfLeader();
      }
      default ->
          throw new VerificationException(
              "leaderIndex=%d of %s is not the expected sender or receiver"
                  .formatted(votingRound.getLeaderIndex(), round));
    }
  }

  /** Handles the part of a status of this epoch that is independent of its height. */
  private void onStatus(int senderIndex, ViewStatus status) {
    detector.onStatus(senderIndex, status);
    try {
      synchronizer.onStatus(senderIndex, status, detector.getMessageLifetimeNanos());
    } finally {
      // A valid timeout certificate counts even if the suspicion beside it is invalid.
      followView();
    }
    Round round = votingRound.getRound();
    if (status.round().epoch() != round.epoch() || status.round().view() != round.view()) {
      return;
    }
    if (leaderRole != null && status.round().height() <= round.height()) {
      leaderRole.onStatus(round, senderIndex, status);
      proposeIfLeader();
    } else if (senderIndex == votingRound.getLeaderIndex() && status.suspicion() != null) {
      suspectView("it hands over");
    } else if (senderIndex == votingRound.getLeaderIndex() && status.voting()) {
      detector.onLeaderAnnounced();
    }
  }

  private void answerRestartQuery(int senderIndex, RestartQuery query) {
    ChainTip tip = host.getTip();
    List<SignedVote> votes = history.listVotes(senderIndex, tip, gate.getState().lock());
    voters.send(senderIndex, new RestartAnswer(query.nonce(), tip.header().height(), votes));
  }

  private void onEquivocationNotice(Equivocation equivocation) {
    if (!leaderEquivocated
        && equivocation.getEpoch() == votingRound.getRound().epoch()
        && equivocation.getVoterIndex() == votingRound.getLeaderIndex()) {
      voters.verifyEquivocation(equivocation);
      onEquivocation(equivocation);
    }
  }

  private void onTick() {
    followTip();
    restartGuard.onTick(voters);
    advanceRound();
    detector.onTick(isVoting());
    checkLeader();
    checkSilence();
    retransmitIfStalled();
  }

  private void checkLeader() {
    String fault = detector.findFault(isVoting() && host.isProgressExpected());
    if (!votingRound.mayVote()) {
      suspectView("this replica may have voted in the view before its restart");
    } else if (!votingRound.isLeader() && (leaderEquivocated || fault != null)) {
      suspectView(fault != null ? fault : "it equivocated");
    } else if (votingRound.isLeader() && gate.countPendingWrites() > MAX_PENDING_WRITE_COUNT) {
      suspectView("its disk is far slower than its followers'");
    } else if (withholding.isWithholding()) {
      suspectView("it withholds commit certificates");
    }
  }

  /**
   * A leader that answers a status is not silent: a liar may have shown work to the voters alone.
   */
  private void checkSilence() {
    if (votingRound.isLeader() || votingRound.isOwnVotePending() || !isVoting()) {
      return;
    }
    long deadlineNanos = detector.computeSilenceDeadlineNanos(host.getProposalDueNanos());
    long answerTimeoutNanos = detector.getAnswerTimeoutNanos();
    long nowNanos = scheduler.getMonotonicNanos();
    if (deadlineNanos < nowNanos + answerTimeoutNanos + detector.getTickNanos()) {
      scheduleWhileSilent(
          Math.max(0, deadlineNanos - answerTimeoutNanos - nowNanos),
          () -> {
            voters.send(votingRound.getLeaderIndex(), createStatus());
            scheduleWhileSilent(
                answerTimeoutNanos, () -> suspectView("it is silent although a batch is due"));
          });
    }
  }

  /** Runs {@code task} unless the silence ends. It moves with the deadline, if that moves later. */
  private void scheduleWhileSilent(long delayNanos, Runnable task) {
    long baseDeadlineNanos = detector.computeBaseSilenceDeadlineNanos(host.getProposalDueNanos());
    long deadlineNanos = detector.computeSilenceDeadlineNanos(host.getProposalDueNanos());
    scheduler.schedule(
        delayNanos,
        () -> {
          if (detector.computeBaseSilenceDeadlineNanos(host.getProposalDueNanos())
              != baseDeadlineNanos) {
            return;
          }
          long extensionNanos =
              detector.computeSilenceDeadlineNanos(host.getProposalDueNanos()) - deadlineNanos;
          if (extensionNanos > 0) {
            scheduleWhileSilent(extensionNanos, task);
          } else {
            task.run();
          }
        });
  }

  /** Asks for the current view to end. The request lapses unless its cause renews it. */
  private void suspectView(String reason) {
    if (!isVoting()) {
      return;
    }
    boolean isNew = synchronizer.findOwnSuspicion() == null;
    Round round = votingRound.getRound();
    synchronizer.addOwnSuspicion(detector.getMessageLifetimeNanos() / 2);
    if (isNew) {
      diagnostics.recordEvent("leader_suspected", "%s: %s", round, reason);
      if (synchronizer.getView() == round.view()) {
        broadcastStatus();
      }
    }
    followView();
  }

  private void retransmitIfStalled() {
    long nowNanos = scheduler.getMonotonicNanos();
    boolean stalled = nowNanos - lastTransmissionNanos >= detector.getRetransmissionNanos();
    if (stalled) {
      lastTransmissionNanos = nowNanos;
      votingRound.retransmit();
    }
    // A replica that waits to vote suspects nobody, so this alone tells it of a missed epoch.
    boolean unsettled =
        !gate.isOpen()
            || !viewHasCommitted
            || votingRound.hasProposal()
            || !futureMessages.isEmpty();
    if ((stalled && unsettled) || synchronizer.findOwnSuspicion() != null) {
      broadcastStatus();
    }
  }

  private void broadcastStatus() {
    if (voters.getOwnIndex() != VoterSet.NOT_A_VOTER) {
      voters.broadcast(createStatus());
    }
  }

  private ViewStatus createStatus() {
    Round round = votingRound.getRound();
    return new ViewStatus(
        round,
        votingRound.mayVote(),
        detector.getOwnSyncNanos(isVoting()),
        gate.getLockView(round.height()),
        synchronizer.findTimeoutCertificate(),
        synchronizer.findOwnSuspicion(),
        votingRound.findLeaderVote());
  }
}
