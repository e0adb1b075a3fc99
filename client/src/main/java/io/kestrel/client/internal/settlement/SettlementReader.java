package io.kestrel.client.internal.settlement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.GroupStatus;
import io.kestrel.client.ReservationStatus;
import io.kestrel.client.ReturnStatus;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.read.StatementPoll;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.FindSettlement;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SettlementQuery;
import io.kestrel.protocol.receipt.SettlementStatement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Reads the state of a reservation, a transfer's returns or a group at {@code head}. f + 1 voters
 * state the deciding entry's position, and then one proves the entries. Runs on the connection's
 * thread.
 */
public record SettlementReader(ConnectionCore core, CallContext callContext, Checkpoint head) {
  public CompletableFuture<ReservationStatus> readReservation(long position) {
    return readRelatedEntries(
        new SettlementQuery.ReservationEnd(position), position, ReservationStatus::new);
  }

  public CompletableFuture<ReturnStatus> readReturns(long position) {
    return readRelatedEntries(
        new SettlementQuery.LastReturn(position), position, ReturnStatus::new);
  }

  public CompletableFuture<GroupStatus> readGroup(SettlementQuery.GroupEntry query) {
    return findPosition(query)
        .thenCompose(
            position -> {
              if (position >= 0) {
                return proveEntries(query, List.of(position))
                    .thenApply(receipts -> describeGroup(receipts.get(0)));
              }
              GroupStatus.State state =
                  position == SettlementStatement.EXPIRED
                      ? GroupStatus.State.EXPIRED
                      : GroupStatus.State.PENDING;
              return CompletableFuture.completedFuture(new GroupStatus(state, Optional.empty()));
            });
  }

  public CompletableFuture<Optional<TransferReceipt>> findIncomingPayment(SettlementQuery query) {
    return findPosition(query)
        .thenCompose(
            position ->
                position < 0
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : proveEntries(query, List.of(position))
                        .thenApply(receipts -> Optional.of(receipts.get(0))));
  }

  /** Replaces a reservation by its commit, or by nothing. */
  public CompletableFuture<Optional<TransferReceipt>> findCredit(SettlementQuery query) {
    return findIncomingPayment(query)
        .thenCompose(
            payment ->
                payment.isEmpty() || payment.get().getResult() != ResultCode.RESERVED
                    ? CompletableFuture.completedFuture(payment)
                    : readReservation(payment.get().getPosition())
                        .thenApply(
                            status ->
                                status.end().filter(end -> end.getResult() == ResultCode.OK)));
  }

  private static GroupStatus describeGroup(TransferReceipt receipt) {
    boolean isSettled = receipt.getResult() == ResultCode.GROUP_SETTLED;
    return new GroupStatus(
        isSettled ? GroupStatus.State.SETTLED : GroupStatus.State.FAILED, Optional.of(receipt));
  }

  private <T> CompletableFuture<T> readRelatedEntries(
      SettlementQuery query,
      long namedPosition,
      BiFunction<TransferReceipt, Optional<TransferReceipt>, T> createStatus) {
    return findPosition(query)
        .thenCompose(
            position ->
                proveEntries(
                    query,
                    position < 0 ? List.of(namedPosition) : List.of(namedPosition, position)))
        .thenApply(
            receipts -> createStatus.apply(receipts.get(0), receipts.stream().skip(1).findFirst()));
  }

  private CompletableFuture<Long> findPosition(SettlementQuery query) {
    return new StatementPoll(core, callContext, head)
        .readStatement(
            createCall(query, /* provesEntries= */ false),
            SettlementStatement::decode,
            answer -> answer.query().equals(query) && answer.ledgerSize() == head.size())
        .thenApply(SettlementStatement::position);
  }

  private CompletableFuture<List<TransferReceipt>> proveEntries(
      SettlementQuery query, List<Long> positions) {
    return core.getReads()
        .readUnderHead(
            callContext,
            head,
            createCall(query, /* provesEntries= */ true),
            entries -> {
              List<Long> actual = entries.stream().map(EntryReceipt::getPosition).toList();
              if (!actual.equals(positions)) {
                throw new VerificationException(
                    "the answer has entryCount=%d, expected the entries at positions=%s"
                        .formatted(actual.size(), positions));
              }
              return entries.stream().map(TransferReceipt.class::cast).toList();
            })
        .thenApply(Verified::value);
  }

  private ClientFrame.Builder createCall(SettlementQuery query, boolean provesEntries) {
    FindSettlement.Builder call =
        FindSettlement.newBuilder()
            .setQuery(FrameBytes.encode(query))
            .setLedgerSize(head.size())
            .setProveEntries(provesEntries);
    requireNonNull(callContext.getPrincipal()).findBankId().ifPresent(call::setBankId);
    return ClientFrame.newBuilder().setFindSettlement(call);
  }
}
