package io.kestrel.core.api.read;

import com.google.protobuf.Message;
import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.call.WorkerQueue;
import io.kestrel.core.api.checkpoint.CheckpointCertifier;
import io.kestrel.core.api.checkpoint.WaitList;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.ledger.Account;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The asynchronous steps of a read: queries, waits for a cut or a checkpoint, and workers. */
public final class ReadSteps {
  static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  public final StageQueries<ApiToOrdering> ordering;

  /**
   * When a result arrives, {@link ExecutedState} has the view of exactly the state that was read.
   */
  public final StageQueries<ApiToExecution> execution;

  private final ExecutedState state;
  private final CheckpointCertifier certifier;
  private final EntryStore store;
  private final Scheduler scheduler;
  private final WaitList<ExecutedState> executionWaits = new WaitList<>();

  public ReadSteps(
      ExecutedState state,
      StageQueries<ApiToOrdering> ordering,
      StageQueries<ApiToExecution> execution,
      CheckpointCertifier certifier,
      EntryStore store,
      Environment environment) {
    this.state = state;
    this.ordering = ordering;
    this.execution = execution;
    this.certifier = certifier;
    this.store = store;
    this.scheduler = environment.scheduler();
  }

  /** Passes on the current state of an account that {@code permissions} may read. */
  public void queryAccount(
      Call call, long accountId, Permissions permissions, Consumer<Account> step) {
    execution.ask(
        call,
        1,
        target -> LedgerLookups.requireAccount(target, accountId),
        account -> {
          permissions.requireBankReader(account.bankId());
          step.accept(account);
        });
  }

  /** Passes on the current states of those of the accounts that exist. */
  void queryAccounts(Call call, List<Long> accountIds, Consumer<List<Account>> step) {
    execution.ask(
        call,
        accountIds.size(),
        target ->
            accountIds.stream().flatMap(id -> Stream.ofNullable(target.findAccount(id))).toList(),
        step);
  }

  /** Called after each view, and after any other event that an awaited condition depends on. */
  public void recheckConditions() {
    if (!executionWaits.isEmpty()) {
      executionWaits.release(state);
    }
  }

  /**
   * Runs {@code step} once this replica has executed {@code minSize} entries and {@code minEpoch}.
   */
  public void awaitExecution(Call call, long minSize, long minEpoch, Runnable step) {
    awaitCondition(
        call,
        () -> state.getSize() >= minSize && state.getEpoch() >= minEpoch,
        WAIT_TIMEOUT_NANOS,
        () ->
            Failures.create(
                ErrorCode.BEHIND,
                "this replica has executed size=%d epoch=%d, expected at least size=%d epoch=%d; use another replica"
                    .formatted(state.getSize(), state.getEpoch(), minSize, minEpoch)),
        step);
  }

  /**
   * Runs {@code step} now if {@code condition} holds, or else at the first recheck that it passes.
   */
  public void awaitCondition(
      Call call,
      BooleanSupplier condition,
      long timeoutNanos,
      Supplier<Failure> timeoutFailure,
      Runnable step) {
    if (condition.getAsBoolean()) {
      step.run();
    } else {
      this.<ExecutedState>awaitWithTimeout(
          call,
          callback -> executionWaits.add(_ -> condition.getAsBoolean(), callback),
          timeoutNanos,
          timeoutFailure,
          _ -> step.run());
    }
  }

  /**
   * Has a worker fill a page under a checkpoint that covers all that has executed, so that every
   * position that the caller took from the ledger's state can be proved. A call that names a
   * checkpoint gets its proofs under that one instead.
   */
  public void provePage(Call call, Consumer<ProofPage> fillPage, Consumer<ProvenEntries> onProved) {
    long knownSize = call.getFrame().getCheckpointSize();
    if (knownSize > 0) {
      runOnWorker(call, () -> buildPage(new ProofPage(store, knownSize), fillPage, 0), onProved);
      return;
    }
    var _ = state.requireConfiguration();
    long size = state.getSize();
    long consistencySize = call.getFrame().getConsistencySize();
    this.<Certified<Checkpoint>>awaitWithTimeout(
        call,
        callback -> certifier.awaitCheckpoint(size, callback),
        WAIT_TIMEOUT_NANOS,
        () ->
            Failures.create(
                ErrorCode.BEHIND,
                "fewer than f + 1 voters have signed this replica's checkpoint at size=%d; use another replica"
                    .formatted(size)),
        checkpoint ->
            runOnWorker(
                call,
                () -> buildPage(new ProofPage(store, checkpoint), fillPage, consistencySize),
                entries -> {
                  if (certifier.isCurrentEpoch(checkpoint.statement().epoch())) {
                    onProved.accept(entries);
                  } else {
                    provePage(call, fillPage, onProved);
                  }
                }));
  }

  /** Answers {@code call} with the page that {@code fillPage} fills on a worker. */
  public void replyWithPage(Call call, Consumer<ProofPage> fillPage) {
    provePage(call, fillPage, entries -> call.reply(ServerFrame.newBuilder().setEntries(entries)));
  }

  /** Runs {@code task}, which may throw {@link CallException}, on a worker. */
  public <T> void runOnWorker(Call call, Supplier<T> task, Consumer<T> onResult) {
    call.submitTask(
        () -> {
          try {
            T result = task.get();
            int sizeBytes = result instanceof Message answer ? answer.getSerializedSize() : 0;
            return new WorkerQueue.Result(
                sizeBytes,
                () -> {
                  call.addChargedBytes(sizeBytes);
                  call.runStep(() -> onResult.accept(result));
                });
          } catch (EntryTask.PageRequired exception) {
            throw exception;
          } catch (RuntimeException exception) {
            return new WorkerQueue.Result(0, () -> call.failWithException(exception));
          }
        });
  }

  private static ProvenEntries buildPage(
      ProofPage page, Consumer<ProofPage> fillPage, long consistencySize) {
    fillPage.accept(page);
    if (consistencySize > 0) {
      page.addConsistencyProof(consistencySize);
    }
    return page.build();
  }

  private <T> void awaitWithTimeout(
      Call call,
      Function<Consumer<T>, Cancellable> startWait,
      long timeoutNanos,
      Supplier<Failure> timeoutFailure,
      Consumer<T> step) {
    List<Cancellable> wait = new ArrayList<>(1);
    Cancellable timer = scheduler.schedule(timeoutNanos, () -> call.fail(timeoutFailure.get()));
    call.setCurrentWait(
        () -> {
          timer.cancel();
          wait.forEach(Cancellable::cancel);
        });
    wait.add(
        startWait.apply(
            value -> {
              timer.cancel();
              call.runStep(() -> step.accept(value));
            }));
  }
}
