package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.settlement.SettlementReader;
import io.kestrel.protocol.receipt.SettlementQuery;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The reads of a bank that wait for no other region. An entry that they return is final. An empty
 * answer covers only the ledger that the connection has verified, by any earlier read or receipt.
 * Thread-safe.
 */
public final class RegionalReader {
  private final BankClient bank;

  RegionalReader(BankClient bank) {
    this.bank = bank;
  }

  /** Finds the entry at {@code position}. Fails if the bank may not read it. */
  public CompletableFuture<Optional<EntryReceipt>> findEntry(long position) {
    ClientSettings.requireInRange("position", position, 0L, Long.MAX_VALUE);
    return bank.findEntryInAnyPrefix(position);
  }

  /** See {@link BankClient#findIncomingPayment}. */
  public CompletableFuture<Optional<TransferReceipt>> findIncomingPayment(
      int payerBankId, UUID key) {
    SettlementQuery query = bank.createIncomingQuery(payerBankId, key);
    return runRead(reader -> reader.findIncomingPayment(query));
  }

  /** See {@link BankClient#findNextIncomingPayment}. */
  public CompletableFuture<Optional<TransferReceipt>> findNextIncomingPayment(
      int firstPayerBankId, UUID key) {
    SettlementQuery query = bank.createNextIncomingQuery(firstPayerBankId, key);
    return runRead(reader -> reader.findIncomingPayment(query));
  }

  /**
   * Finds the commit, rejection or expiry of {@code reservation}, which this connection has read.
   */
  public CompletableFuture<Optional<TransferReceipt>> findReservationEnd(
      TransferReceipt reservation) {
    long position = requireNonNull(reservation, "reservation").getPosition();
    return runRead(reader -> reader.readReservation(position)).thenApply(ReservationStatus::end);
  }

  /**
   * Reads the returns on which the next return of the transfer at {@code position} builds. Without
   * a lying voter, they include every return that has a receipt. A return that builds on fewer
   * fails with {@code RETURN_CONFLICT}, and moves no money.
   */
  CompletableFuture<ReturnStatus> readReturns(long position) {
    ConnectionCore core = bank.core;
    return bank.runCall(
            callContext ->
                core.getReads()
                    .pollHomeHead(callContext, bank.getBankId())
                    .thenCompose(
                        head ->
                            head.isPresent() && position < head.get().size()
                                ? new SettlementReader(core, callContext, head.get())
                                    .readReturns(position)
                                    .thenApply(Optional::of)
                                : CompletableFuture.completedFuture(
                                    Optional.<ReturnStatus>empty())))
        .thenCompose(
            status ->
                status
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> bank.getReturnStatus(position).thenApply(Verified::value)));
  }

  private <T> CompletableFuture<T> runRead(Function<SettlementReader, CompletableFuture<T>> read) {
    ConnectionCore core = bank.core;
    return bank.runCall(
            callContext ->
                core.getReads()
                    .readInRegion(
                        callContext,
                        head ->
                            read.apply(new SettlementReader(core, callContext, head))
                                .thenApply(value -> new Verified<>(value, head)))
                    .thenCompose(answer -> core.saveStateBefore(callContext, answer)))
        .thenApply(Verified::value);
  }
}
