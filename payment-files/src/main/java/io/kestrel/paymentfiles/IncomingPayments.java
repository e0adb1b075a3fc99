package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.KestrelException;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.Staleness;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the payments to one bank that messages name. Calls block, and throw {@link
 * CompletionException} or {@link CommandFailure} if a read fails. Thread-safe.
 */
record IncomingPayments(BankClient bank, LedgerClient ledger, RowRouter router) {
  /**
   * Returns the settled payment or leg, or the reservation.
   *
   * @param position a clearing system reference, which may be another system's; the keys of {@code
   *     ids} must confirm it
   * @throws RefusalException if there is none, or if it contradicts {@code route}
   */
  TransferReceipt getPayment(Identifiers.Transaction ids, long position, Route route) {
    router.requireBank(route.payee(), bank.getBankId());
    TransferReceipt payment = position == Entry.NO_POSITION ? null : findByPosition(ids, position);
    if (payment == null) {
      payment = getByKeys(ids, route.payer());
    }
    router.requireBank(route.payer(), payment.getEntry().getPayerBankId());
    Transfer transfer = payment.getTransfer();
    if (route.payer().selectAccount(transfer.payerAccount()) != transfer.payerAccount()
        || route.payee().selectAccount(transfer.payeeAccount()) != transfer.payeeAccount()) {
      throw new RefusalException(
          "RC01",
          "the message states other accounts than the payment at position=%d, from account %d to %d"
              .formatted(payment.getPosition(), transfer.payerAccount(), transfer.payeeAccount()));
    }
    return payment;
  }

  /**
   * Returns the end of {@code payment} if that is a reservation which has ended, and otherwise
   * {@code payment}.
   */
  TransferReceipt readLatestEntry(TransferReceipt payment) {
    return payment.getResult() == ResultCode.RESERVED
        ? ledger.findReservationEnd(payment.getPosition()).orElse(payment)
        : payment;
  }

  private TransferReceipt getByKeys(Identifiers.Transaction ids, Route.Side payer) {
    for (UUID key : ids.listKeys()) {
      int payerBankId = router.getBankId(payer);
      Verified<Optional<TransferReceipt>> answer =
          Retries.awaitRead(() -> bank.findIncomingPayment(payerBankId, key), bank.getTimeout());
      TransferReceipt payment = answer.value().orElse(null);
      if (payment != null && !ids.hasOtherUetr(payment.getTransfer())) {
        return payment;
      }
      Staleness.requireCurrent(answer);
    }
    throw new RefusalException(
        "NOOR",
        "bank %d has received no payment or reservation with these identifiers from this payer"
            .formatted(bank.getBankId()));
  }

  private @Nullable TransferReceipt findByPosition(Identifiers.Transaction ids, long position) {
    List<UUID> keys = ids.listKeys();
    if (keys.isEmpty() && bank.checkPosition(position, 0).isCompletedExceptionally()) {
      throw new RefusalException(
          "NOOR",
          "a recovery has reassigned position=%d, so the transaction needs an OrgnlUETR or an OrgnlTxId"
              .formatted(position));
    }
    TransferReceipt payment = findIncomingEntry(position);
    if (payment == null) {
      return null;
    }
    ReservationRef reservation = payment.getTransfer().findReservation();
    if (reservation != null) {
      payment = requireNonNull(findIncomingEntry(reservation.position()));
    }
    Transfer transfer = payment.getTransfer();
    boolean hasKey =
        !Collections.disjoint(
            keys, new PaymentKeys(transfer.id(), transfer.alternateId()).toList());
    return keys.isEmpty() || (hasKey && !ids.hasOtherUetr(transfer)) ? payment : null;
  }

  private @Nullable TransferReceipt findIncomingEntry(long position) {
    try {
      return Retries.awaitRead(() -> bank.getEntry(position), bank.getTimeout()).value()
                  instanceof TransferReceipt receipt
              && (receipt.getResult() == ResultCode.RESERVED
                  ? receipt.getEntry().getPayeeBankId() == bank.getBankId()
                  : Returns.isReturnable(receipt.getEntry(), bank.getBankId()))
          ? receipt
          : null;
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof KestrelException cause
          && (cause.getCode() == ErrorCode.NOT_FOUND
              || cause.getCode() == ErrorCode.PERMISSION_DENIED)) {
        return null;
      }
      throw exception;
    }
  }
}
