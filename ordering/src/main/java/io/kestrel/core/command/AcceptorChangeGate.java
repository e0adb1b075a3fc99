package io.kestrel.core.command;

import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.stage.StagePort;
import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.AcceptorChange;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Withholds this voter's consent to {@code set_acceptors} until the resulting acceptors confirm
 * that they store the ledger as it was when the voter first saw the command. Each voter polls them
 * itself, so a liar cannot promote a region that lacks the history.
 */
public final class AcceptorChangeGate {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this time, a command needs a new poll, with the ledger size of that moment. */
  private static final long POLL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** The polls of the execution stage. Only that stage may call the check that it returns. */
  public interface HistoryPolls {
    BooleanSupplier startPoll(AcceptorChange change);
  }

  private static final class Poll {
    boolean isConfirmed;
    boolean isExpired;
    Runnable onConfirmed = () -> {};
  }

  private final ViewHolder views;
  private final StagePort<HistoryPolls> execution;
  private final Scheduler scheduler;

  /** Only a command that the operators have signed gets a poll, which bounds this and the port. */
  private final Map<Hash, Poll> pollsByCommandHash = new HashMap<>();

  private Runnable changeListener = () -> {};

  public AcceptorChangeGate(
      ViewHolder views, StagePort<HistoryPolls> execution, Scheduler scheduler) {
    this.views = views;
    this.execution = execution;
    this.scheduler = scheduler;
  }

  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns whether {@code command} needs no confirmation or has it. It may start the poll. */
  boolean admitsCommand(EncodedCommand encoded, Command command, long chainTimeMillis) {
    LedgerView ledger = views.getLedger();
    AcceptorChange change = AcceptorChange.derive(ledger.getTopology(), command);
    if (change == null || !maySetAcceptors(change, command)) {
      return true;
    }
    Poll poll = pollsByCommandHash.get(command.computeHash());
    if (poll == null && ledger.findCommandError(encoded, chainTimeMillis) == null) {
      startPoll(command.computeHash(), change);
    }
    return poll != null && poll.isConfirmed;
  }

  /**
   * Runs {@code task} once the open poll for {@code command} succeeds, if its signatures are valid.
   */
  void runWhenConfirmed(
      EncodedCommand encoded, Command command, long chainTimeMillis, Runnable task) {
    Poll poll = pollsByCommandHash.isEmpty() ? null : pollsByCommandHash.get(command.computeHash());
    if (poll != null && views.getLedger().findCommandError(encoded, chainTimeMillis) == null) {
      poll.onConfirmed = task;
    }
  }

  /** Execution drops a command whose sequence number is used, and fails one of an ended epoch. */
  private boolean maySetAcceptors(AcceptorChange change, Command command) {
    long nextSequence =
        Objects.requireNonNull(views.getLedger().findOperatorState(Scope.NETWORK)).nextSequence();
    return change.selection() != null
        && change.selection().networkEpoch() >= change.previous().networkEpoch()
        && command.sequence() >= nextSequence;
  }

  private void startPoll(Hash commandHash, AcceptorChange change) {
    Poll poll = new Poll();
    pollsByCommandHash.put(commandHash, poll);
    scheduler.schedule(
        POLL_LIFETIME_NANOS,
        () -> {
          poll.isExpired = true;
          pollsByCommandHash.remove(commandHash);
        });
    execution.ask(polls -> polls.startPoll(change), check -> repeatCheck(poll, check));
  }

  private void repeatCheck(Poll poll, BooleanSupplier check) {
    if (poll.isExpired) {
      return;
    }
    execution.ask(
        _ -> check.getAsBoolean(),
        isConfirmed -> {
          if (isConfirmed) {
            poll.isConfirmed = true;
            poll.onConfirmed.run();
            changeListener.run();
          } else {
            scheduler.schedule(POLL_INTERVAL_NANOS, () -> repeatCheck(poll, check));
          }
        });
  }
}
