package io.kestrel.client.internal.settlement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.ReturnStatus;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Builds each return from its original's last one. A connection's returns of one original are
 * therefore sent one at a time. Thread-safe.
 */
public final class ReturnSubmitter {
  /** What the application states of a return. */
  public record Order(UUID id, long originalPosition, long amount, byte[] reference) {
    public Order {
      requireNonNull(id, "id");
      ClientSettings.requireInRange("originalPosition", originalPosition, 0L, Long.MAX_VALUE);
      ClientSettings.requireInRange(
          "reference.length", reference.length, 0, Transfer.MAX_REFERENCE_BYTES);
      reference = reference.clone();
    }

    Transfer createTransfer(ReturnStatus status) {
      return Returns.createReturn(
          id,
          amount,
          reference,
          originalPosition,
          status.original().getEntry(),
          status.lastReturn().map(TransferReceipt::getEntry).orElse(null));
    }

    /** Returns the return's outcome, given that of a look-up of its ID. */
    Outcome compareOutcome(Outcome recorded) {
      return recorded instanceof Outcome.Saved saved ? compareRecorded(saved.receipt()) : recorded;
    }

    private Outcome compareRecorded(TransferReceipt receipt) {
      Transfer recorded = receipt.getTransfer();
      boolean isSame =
          recorded.action() instanceof Action.Return action
              && action.originalPosition() == originalPosition
              && recorded.amount() == amount
              && Arrays.equals(recorded.reference(), reference);
      return isSame || receipt.getResult() == ResultCode.CANCELLED
          ? new Outcome.Saved(receipt)
          : new Outcome.Conflict(receipt);
    }
  }

  private final Executor executor;
  private final Map<Long, CompletableFuture<Outcome>> lastOutcomeByOriginal =
      new ConcurrentHashMap<>();

  public ReturnSubmitter(Executor executor) {
    this.executor = executor;
  }

  /**
   * Queues a return. One whose call ends meanwhile fails at its first read.
   *
   * @param bank the client of the return's call
   * @param returnsReader reads the returns of the original at a position
   * @param reportRecorded ends that call with an outcome that needs no submission
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public CompletableFuture<Outcome> submitReturn(
      BankClient bank,
      Order order,
      LongFunction<CompletableFuture<ReturnStatus>> returnsReader,
      Function<Outcome, CompletableFuture<Outcome>> reportRecorded) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<Outcome> outcome =
        start.thenCompose(
            ignored -> submitUnlessRecorded(bank, order, returnsReader, reportRecorded));
    CompletableFuture<Outcome> previous =
        lastOutcomeByOriginal.put(order.originalPosition(), outcome);
    outcome.whenComplete(
        (value, failure) -> lastOutcomeByOriginal.remove(order.originalPosition(), outcome));
    if (previous == null) {
      start.complete(true);
    } else {
      // A long queue of ended calls would otherwise overflow the stack.
      previous.whenCompleteAsync((value, failure) -> start.complete(true), executor);
    }
    return outcome.copy();
  }

  /**
   * A recorded return that is sent again would take the next index, and add an entry. An original's
   * first return cannot be one, so it needs no look-up.
   */
  private static CompletableFuture<Outcome> submitUnlessRecorded(
      BankClient bank,
      Order order,
      LongFunction<CompletableFuture<ReturnStatus>> returnsReader,
      Function<Outcome, CompletableFuture<Outcome>> reportRecorded) {
    return returnsReader
        .apply(order.originalPosition())
        .thenApply(status -> requirePayee(bank.getBankId(), status))
        .thenCompose(
            status ->
                status.lastReturn().isEmpty()
                    ? bank.submit(order.createTransfer(status))
                    : submitLaterReturn(bank, order, status, reportRecorded));
  }

  /** The regional look-up covers the ledger of {@code status}, so only a resend reads again. */
  private static CompletableFuture<Outcome> submitLaterReturn(
      BankClient bank,
      Order order,
      ReturnStatus status,
      Function<Outcome, CompletableFuture<Outcome>> reportRecorded) {
    List<UUID> ids = List.of(order.id());
    return bank.findEntriesInRegion(ids)
        .thenCompose(
            entries ->
                entries.isEmpty()
                    ? CompletableFuture.completedFuture(Map.<UUID, Outcome>of())
                    : bank.findOutcomes(ids).thenApply(Verified::value))
        .thenApply(outcomes -> Optional.ofNullable(outcomes.get(order.id())))
        .thenCompose(
            recorded ->
                recorded
                    .map(outcome -> reportRecorded.apply(order.compareOutcome(outcome)))
                    .orElseGet(() -> bank.submit(order.createTransfer(status))));
  }

  private static ReturnStatus requirePayee(int bankId, ReturnStatus status) {
    int payeeBankId = status.original().getEntry().getPayeeBankId();
    if (payeeBankId != bankId) {
      throw new KestrelException(
          Failures.create(
              ErrorCode.PERMISSION_DENIED,
              "the transfer at position=%d paid bankId=%d, expected bankId=%d: only the payee's bank returns it"
                  .formatted(status.original().getPosition(), payeeBankId, bankId)));
    }
    return status;
  }
}
