package io.kestrel.consensus;

import io.kestrel.consensus.message.LockRequest;
import io.kestrel.consensus.message.LockedBatch;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what this replica proposes during one view that it leads: the highest lock that a quorum
 * reports, and otherwise fresh batches. Safety does not depend on the choice, because each voter
 * checks its own lock.
 *
 * <p>A report counts only once this replica holds a lock at least as high, with its batch. A false
 * report, or a true one whose batch is withheld, therefore costs no more than silence.
 */
final class LeaderRole {
  private static final long NO_REPORT = Long.MAX_VALUE;

  private final AgreementHost host;
  private final VoterSet voters;
  private final VoteGate gate;

  /** For each voter, the view of its lock at the current height. */
  private final long[] reportedLockViews;

  /** The voters whose reports are not awaited. */
  private final BitSet skippedVoters = new BitSet();

  private @Nullable LockedBatch highestReportedLock;
  private boolean collectingReports;
  private boolean graceElapsed;

  LeaderRole(AgreementHost host, VoterSet voters, VoteGate gate, long view) {
    this.host = host;
    this.voters = voters;
    this.gate = gate;
    this.reportedLockViews = new long[voters.getVoterCount()];
    Arrays.fill(reportedLockViews, NO_REPORT);
    reportedLockViews[voters.getOwnIndex()] = ViewStatus.NO_LOCK;
    // View 0 follows no other view of its epoch, so nobody is locked.
    this.collectingReports = view > 0;
  }

  /** A voter that reported in this view at a lower height has no earlier lock at the new one. */
  void onHeightChanged() {
    highestReportedLock = null;
    for (int index = 0; index < reportedLockViews.length; index++) {
      if (reportedLockViews[index] != NO_REPORT) {
        reportedLockViews[index] = ViewStatus.NO_LOCK;
      }
    }
  }

  /** Ends the wait for the reports beyond the quorum, one of which may have the highest lock. */
  void onGraceElapsed() {
    graceElapsed = true;
  }

  /**
   * Does not wait for the previous leader, which has probably failed, nor for unreachable or slow
   * voters. If they alone hold a lock and this view fails for that reason, the next leader waits
   * for every report.
   */
  void skipReportsOfFailedVoters(int previousLeaderIndex) {
    for (int index = 0; index < voters.getVoterCount(); index++) {
      PublicKey voter = voters.getIdentityKey(index);
      skippedVoters.set(
          index,
          index == previousLeaderIndex
              || !host.isPeerResponsive(voter)
              || host.shouldAvoidAsLeader(voter));
    }
  }

  /** Handles a status of this view whose height is at most that of {@code round}. */
  void onStatus(Round round, int senderIndex, ViewStatus status) {
    if (!collectingReports || !status.voting()) {
      return;
    }
    long lockView =
        status.round().height() == round.height() ? status.lockView() : ViewStatus.NO_LOCK;
    reportedLockViews[senderIndex] = lockView;
    if (lockView > getHighestLockView(round)) {
      voters.send(senderIndex, new LockRequest(round));
    }
  }

  /** Handles an answer to a {@link LockRequest}, or throws {@link VerificationException}. */
  void onLockedBatch(Round round, LockedBatch locked) {
    if (collectingReports && locked.prepareCertificate().view() > getHighestLockView(round)) {
      voters.verifyPrepareCertificate(Lock.create(locked.batch(), locked.prepareCertificate()));
      highestReportedLock = locked;
    }
  }

  void proposeIfReady(VotingRound votingRound) {
    Round round = votingRound.getRound();
    if (!votingRound.mayPropose() || (collectingReports && !hasEnoughReports(round))) {
      return;
    }
    collectingReports = false;
    LockedBatch locked =
        getHighestLockView(round) > gate.getLockView(round.height())
            ? highestReportedLock
            : gate.findLockedBatch(round);
    if (locked != null) {
      votingRound.propose(locked.batch(), locked.prepareCertificate());
      return;
    }
    Batch batch = host.buildBatch();
    if (batch != null) {
      votingRound.propose(batch, null);
    }
  }

  private boolean hasEnoughReports(Round round) {
    long highestLockView = getHighestLockView(round);
    long reportCount =
        Arrays.stream(reportedLockViews).filter(view -> view <= highestLockView).count();
    long skippedCount =
        skippedVoters.stream().filter(index -> reportedLockViews[index] == NO_REPORT).count();
    return reportCount >= voters.getConfiguration().getQuorumSize()
        && (graceElapsed || reportCount + skippedCount >= voters.getVoterCount());
  }

  private long getHighestLockView(Round round) {
    long ownLockView = gate.getLockView(round.height());
    return highestReportedLock == null
        ? ownLockView
        : Math.max(ownLockView, highestReportedLock.prepareCertificate().view());
  }
}
