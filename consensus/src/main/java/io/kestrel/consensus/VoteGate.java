package io.kestrel.consensus;

import io.kestrel.consensus.message.LockedBatch;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.SignatureSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The only signer of prepare and commit votes. It signs a vote once the {@link VoteState} that
 * forbids a conflicting one is on disk.
 *
 * <ul>
 *   <li>A commit vote waits for its lock: the one {@code fsync} of a batch.
 *   <li>A prepare vote waits only for the record of its view, written once per view. The log
 *       therefore does not say what was prepared, and a replica that resumes from it never votes
 *       again in the recorded view.
 * </ul>
 */
final class VoteGate {
  /** A vote that waits until the write numbered {@code writeNumber} is durable. */
  private record PendingVote(long writeNumber, Runnable release) {}

  private final AgreementHost host;
  private final SyncTimer syncTimer;

  /** One entry for each phase, since only the votes of the current round matter. */
  private final Map<Phase, PendingVote> pendingVotes = new EnumMap<>(Phase.class);

  private VoteState state;
  private boolean open;

  /** Whether an earlier process may have voted in the view of {@link #state}. */
  private boolean viewInherited = true;

  private @Nullable Round lastPreparedRound;
  private long writeCount;
  private long durableWriteCount;
  private long viewWriteNumber;
  private long openingWriteNumber;

  VoteGate(AgreementHost host, SyncTimer syncTimer, VoteState state) {
    this.syncTimer = syncTimer;
    this.host = host;
    this.state = state;
  }

  VoteState getState() {
    return state;
  }

  /** Returns whether the restart protocol has allowed voting. */
  boolean isOpen() {
    return open;
  }

  /** Returns whether the gate is open, and the log would let a later start resume. */
  boolean isDurablyOpen() {
    return open && durableWriteCount >= openingWriteNumber;
  }

  long countPendingWrites() {
    return writeCount - durableWriteCount;
  }

  /** Allows voting from {@code height}, which no earlier process of this replica has reached. */
  void openFromHeight(long height) {
    open = true;
    viewInherited = false;
    viewWriteNumber = writeState(state.withVotingFrom(height));
    openingWriteNumber = viewWriteNumber;
  }

  /** Allows voting on the assumption that the log is current. */
  void openFromLog() {
    open = true;
  }

  /** Records that the log is old, so that no later start resumes from it. */
  void distrustLog() {
    writeState(state.withVotingDisabled());
  }

  /** Records the view of {@code round}, if it is new, which ends voting in all earlier views. */
  void enterView(Round round, @Nullable SignatureSet timeoutCertificate) {
    if (open && state.precedesView(round.epoch(), round.view())) {
      viewInherited = false;
      viewWriteNumber = writeState(state.withView(round, timeoutCertificate));
    }
  }

  boolean mayVote(Round round) {
    Lock lock = state.lock();
    return open
        && !viewInherited
        && round.epoch() == state.epoch()
        && round.view() == state.view()
        && round.height() >= state.firstVotingHeight()
        && (lock == null || round.height() >= lock.vote().height());
  }

  @Nullable Lock findLock(long height) {
    Lock lock = state.lock();
    return lock != null && lock.vote().height() == height ? lock : null;
  }

  /** Returns the lock at the height of {@code round} with its batch, or null. */
  @Nullable LockedBatch findLockedBatch(Round round) {
    Lock lock = findLock(round.height());
    if (lock == null) {
      return null;
    }
    Batch batch = host.findStoredBatch(lock.vote().headerHash());
    return batch == null ? null : new LockedBatch(round.view(), lock.toCertificate(), batch);
  }

  /** Returns the view of the lock at {@code height}, or {@link ViewStatus#NO_LOCK}. */
  long getLockView(long height) {
    Lock lock = findLock(height);
    return lock == null ? ViewStatus.NO_LOCK : lock.vote().view();
  }

  /**
   * Returns whether the lock allows preparing {@code headerHash}.
   *
   * @param certifiedView the view of a verified prepare certificate for it, or {@link
   *     ViewStatus#NO_LOCK}
   */
  boolean isAllowedByLock(long height, Hash headerHash, long certifiedView) {
    Lock lock = findLock(height);
    return lock == null
        || lock.vote().headerHash().equals(headerHash)
        || certifiedView >= lock.vote().view();
  }

  /**
   * Signs the one prepare vote of {@code round}. The caller has checked {@link #isAllowedByLock}.
   */
  void signPrepareVote(
      VoterSet voters, Round round, Hash headerHash, Consumer<Signature> onSigned) {
    if (!mayVote(round) || (lastPreparedRound != null && !lastPreparedRound.isBefore(round))) {
      throw new InvariantViolation(
          "prepare vote in round=%s is forbidden by lastPreparedRound=%s or state=%s"
              .formatted(round, lastPreparedRound, state));
    }
    lastPreparedRound = round;
    Vote vote = round.createVote(voters.getConfiguration().clusterId(), headerHash);
    signWhenDurable(viewWriteNumber, voters, Phase.PREPARE, vote, onSigned);
  }

  /** Takes {@code lock}, whose batch the host has stored, and signs the commit vote for it. */
  void signCommitVote(VoterSet voters, Round round, Lock lock, Consumer<Signature> onSigned) {
    if (!mayVote(round) || getLockView(round.height()) >= round.view()) {
      throw new InvariantViolation(
          "commit vote in round=%s is forbidden by state=%s".formatted(round, state));
    }
    signWhenDurable(writeState(state.withLock(lock)), voters, Phase.COMMIT, lock.vote(), onSigned);
  }

  /** Drops the votes that still wait for the disk, when their round has ended. */
  void cancelPendingVotes() {
    pendingVotes.clear();
  }

  private void signWhenDurable(
      long writeNumber, VoterSet voters, Phase phase, Vote vote, Consumer<Signature> onSigned) {
    Runnable release = () -> onSigned.accept(voters.sign(phase.getDomain(), vote));
    pendingVotes.put(phase, new PendingVote(writeNumber, release));
    releaseIfDurable(phase);
  }

  private long writeState(VoteState newState) {
    state = newState;
    long writeNumber = ++writeCount;
    host.writeVoteState(
        newState.toBytes(),
        syncTimer.measureWrite(
            () -> {
              durableWriteCount = Math.max(durableWriteCount, writeNumber);
              releaseIfDurable(Phase.PREPARE);
              releaseIfDurable(Phase.COMMIT);
            }));
    return writeNumber;
  }

  private void releaseIfDurable(Phase phase) {
    PendingVote pending = pendingVotes.get(phase);
    if (pending != null && pending.writeNumber() <= durableWriteCount) {
      pendingVotes.remove(phase);
      pending.release().run();
    }
  }
}
