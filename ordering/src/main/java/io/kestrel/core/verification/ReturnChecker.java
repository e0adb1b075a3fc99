package io.kestrel.core.verification;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies what a request's returns state about their originals and their previous returns, which
 * execution cannot read. Those entries never change, so a positive result holds for ever, and a
 * voter's attestation of the request covers it. Used on the ordering stage.
 */
final class ReturnChecker {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The delay doubles, so a replica that lags behind the bank's reads has 2.5 s to catch up. */
  private static final int MAX_RETRY_COUNT = 7;

  /** How much later than a bank this replica may learn that a cut is committed. */
  private static final long COMMIT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  enum Cause {
    /** The entries contradict the return. */
    MISSTATEMENT,
    /** This replica has executed no such entry. It may lag, or the entry may not exist. */
    NOT_EXECUTED,
    /** This replica cannot read the entry or its key now, for a gap or its execution's lag. */
    HISTORY_GAP
  }

  record Mismatch(String description, Cause cause) {}

  private final EntryStore store;
  private final TransferIdIndex index;
  private final LongSupplier executionLagNanos;
  private final Scheduler scheduler;
  private final Workers workers;

  ReturnChecker(
      EntryStore store,
      TransferIdIndex index,
      LongSupplier executionLagNanos,
      Environment environment) {
    this.store = store;
    this.index = index;
    this.executionLagNanos = executionLagNanos;
    this.scheduler = environment.scheduler();
    this.workers = environment.workers();
  }

  static boolean hasReturns(Request request) {
    return CheckCost.countReturns(request) > 0;
  }

  /**
   * Calls {@code onChecked} once, with what is wrong or could not be verified, if anything.
   *
   * @param isNeeded returns false once nothing will read the result, which ends the check
   */
  void checkReturns(
      Request request, BooleanSupplier isNeeded, Consumer<Optional<Mismatch>> onChecked) {
    List<Transfer> returns =
        IntStream.range(0, request.getTransferCount())
            .filter(itemIndex -> request.getKind(itemIndex) == TransferKind.RETURN)
            .mapToObj(request::getTransfer)
            .toList();
    new Check(request.getHeader().bankId(), returns, isNeeded, onChecked).startAttempt();
  }

  private final class Check {
    private final int bankId;
    private final List<Transfer> returns;
    private final BooleanSupplier isNeeded;
    private final Consumer<Optional<Mismatch>> onChecked;
    private final long startNanos = scheduler.getMonotonicNanos();
    private int verifiedCount;
    private int retryCount;

    Check(
        int bankId,
        List<Transfer> returns,
        BooleanSupplier isNeeded,
        Consumer<Optional<Mismatch>> onChecked) {
      this.isNeeded = isNeeded;
      this.bankId = bankId;
      this.returns = returns;
      this.onChecked = onChecked;
    }

    /** Each return is a task of its own, so that a large request does not occupy a worker. */
    void startAttempt() {
      if (!isNeeded.getAsBoolean()) {
        onChecked.accept(Optional.of(new Mismatch("the request was dropped", Cause.NOT_EXECUTED)));
        return;
      }
      Transfer transfer = returns.get(verifiedCount);
      TransferKey previousKey = Returns.findPreviousKey(bankId, transfer);
      if (previousKey == null) {
        compareOnWorker(transfer, TransferIdIndex.ABSENT);
        return;
      }
      List<TransferKey> keys = List.of(previousKey);
      workers.submit(
          Workers.Pool.READS,
          () -> index.findPositions(keys),
          positions -> {
            Runnable compare = () -> compareOnWorker(transfer, positions[0]);
            if (TransferIdIndex.hasUnresolved(positions)) {
              index.resolvePositions(keys, positions, isNeeded, compare);
            } else {
              compare.run();
            }
          });
    }

    private void compareOnWorker(Transfer transfer, long previousPosition) {
      EntryTask.submitTask(
          workers,
          Workers.Pool.READS,
          () -> findMismatch(transfer, previousPosition),
          this::applyResult);
    }

    private Optional<Mismatch> findMismatch(Transfer transfer, long previousPosition) {
      Action.Return action = (Action.Return) transfer.action();
      // Execution may append an entry during its read, which must not count as a gap.
      long size = store.getSize();
      Entry original = readEntry(action.originalPosition());
      if (original == null) {
        return Optional.of(
            new Mismatch(
                "this replica lacks the entry at originalPosition=" + action.originalPosition(),
                action.originalPosition() < size ? Cause.HISTORY_GAP : Cause.NOT_EXECUTED));
      }
      TransferEntry previous =
          readEntry(previousPosition) instanceof TransferEntry entry ? entry : null;
      if (previous == null && !TransferIdIndex.isAbsent(previousPosition)) {
        boolean isAhead = TransferIdIndex.hasPosition(previousPosition) && previousPosition >= size;
        return Optional.of(
            new Mismatch(
                "this replica cannot read return %d of originalPosition=%d"
                    .formatted(action.returnIndex() - 1, action.originalPosition()),
                isAhead ? Cause.NOT_EXECUTED : Cause.HISTORY_GAP));
      }
      Cause cause =
          previous != null || action.returnIndex() == 0 ? Cause.MISSTATEMENT : Cause.NOT_EXECUTED;
      return Optional.ofNullable(Returns.findMismatch(bankId, transfer, original, previous))
          .map(description -> new Mismatch(description, cause));
    }

    private void applyResult(Optional<Mismatch> mismatch) {
      if (mismatch.isEmpty() && ++verifiedCount < returns.size()) {
        startAttempt();
      } else if (mismatch.isEmpty() || mismatch.get().cause() != Cause.NOT_EXECUTED) {
        onChecked.accept(mismatch);
      } else if (retryCount < MAX_RETRY_COUNT) {
        scheduler.schedule(RETRY_DELAY_NANOS << retryCount++, this::startAttempt);
      } else if (executionLagNanos.getAsLong()
          > scheduler.getMonotonicNanos() - startNanos - COMMIT_DELAY_NANOS) {
        // A cut from the time of the request has yet to execute, so neither bank nor peer is at
        // fault.
        onChecked.accept(
            Optional.of(new Mismatch(mismatch.get().description(), Cause.HISTORY_GAP)));
      } else {
        onChecked.accept(mismatch);
      }
    }
  }

  private @Nullable Entry readEntry(long position) {
    List<byte[]> entries =
        position < 0 || position >= store.getSize()
            ? List.of()
            : store.readEntries(new PositionRange(position, position + 1), 1);
    return entries.isEmpty() ? null : Entry.fromBytes(entries.getFirst());
  }
}
