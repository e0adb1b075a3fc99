package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.legacy.LegacyReferences;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.paymentfiles.iso20022.TransactionStatus.State;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.transfer.TransactionHashes;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Reports the status of payments to this bank, and pays nothing. Calls block, and throw as those of
 * {@link IncomingPayments} do. Thread-safe.
 */
record CreditMatcher(IncomingPayments incoming) {
  /** Compares a transaction of the payer's message with the payment that this bank has received. */
  TransactionStatus matchCredit(Instruction row) {
    return describeCredit(matchPayment(row));
  }

  /** Answers a pacs.028 that asks for a payment to this bank. */
  TransactionStatus readCreditStatus(FollowUp request) {
    TransferReceipt payment;
    try {
      payment = getRequestedPayment(incoming.omitForeignReference(request));
    } catch (RefusalException refusal) {
      return describeRefusal(refusal);
    }
    TransferReceipt latest = incoming.readLatestEntry(payment);
    String mismatch = request.findAmountMismatch(payment);
    return mismatch != null && request.findAmountMismatch(latest) != null
        ? TransactionStatus.createConflict(mismatch)
        : describeCredit(TransactionStatus.createRecorded(latest))
            .withNote(
                "incoming: a payment of bank %d to this bank"
                    .formatted(payment.getEntry().getPayerBankId()));
  }

  /**
   * Answers a pacs.028 that is no match, if it is addressed to a bank that has paid its UETR to
   * this one. Any other may ask for this bank's onward payment with that UETR, or an equal {@code
   * TxId}.
   */
  Optional<TransactionStatus> findStatusOfNamedCredit(FollowUp request) {
    return request.ids().findUetr() != null
            && request.route().payer().getAgentElement().equals("InstdAgt")
        ? Optional.of(readCreditStatus(request))
            .filter(
                status ->
                    status.state() == State.NOT_CREDITED
                        || status.receipt() != null
                        || status.state() == State.FAILED)
        : Optional.empty();
  }

  private TransferReceipt getRequestedPayment(FollowUp request) {
    Route route = request.route();
    TransferReceipt payment =
        route.payer().hasAgent() || request.position() != Entry.NO_POSITION
            ? incoming.getPayment(request.ids(), request.position(), route)
            : incoming.getPaymentOfAnyBank(request.ids(), route);
    UUID uetr = request.ids().findUetr();
    if (uetr != null && !incoming.hasKey(payment, uetr)) {
      throw new RefusalException(
          "NOOR",
          "the OrgnlTxId names the payment at position=%d, which was not recorded with OrgnlUETR=%s"
              .formatted(payment.getPosition(), uetr));
    }
    return payment;
  }

  private static TransactionStatus describeRefusal(RefusalException refusal) {
    return refusal.getReasonCode().equals("NOOR")
        ? TransactionStatus.createUnrecorded(
            State.NOT_RECORDED, "NOOR", "not_recorded: " + refusal.getMessage())
        : refusal.toStatus();
  }

  /** Only a settled payment is a credit, so no other status has a clearing system reference. */
  private static TransactionStatus describeCredit(TransactionStatus status) {
    TransferReceipt entry = status.receipt();
    if (entry == null
        || status.state() == State.SETTLED
        || status.state() == State.PARTLY_SETTLED) {
      return status;
    }
    return new TransactionStatus(
            status.state() == State.RESERVED ? State.NOT_CREDITED : status.state(),
            status.reasonCode(),
            null,
            status.notes())
        .withNote(
            "no credit: the entry at position=%d has moved no money"
                .formatted(entry.getPosition()));
  }

  private TransactionStatus matchPayment(Instruction row) {
    Identifiers.Transaction ids = (Identifiers.Transaction) row.identifiers();
    Route route = requireNonNull(row.route());
    TransactionStatus status =
        compareCredit(row, () -> incoming.getPayment(ids, Entry.NO_POSITION, route));
    if (status.receipt() != null) {
      return status;
    }
    // The entry's hashes show which bank paid this message, also if its agents have moved since.
    for (TransferReceipt payment : incoming.listEarlierPaymentsByAnyKey(ids)) {
      if (FileTag.hasOtherAgents(route, incoming.readPayersEntry(payment).getTransfer())) {
        continue;
      }
      TransactionStatus candidate =
          compareCredit(
              row,
              () -> incoming.getPaymentOfBank(ids, Entry.NO_POSITION, route, payment.getBankId()));
      if (candidate.receipt() != null) {
        UUID fileHash = incoming.readPayersEntry(payment).getTransfer().fileHash();
        return fileHash != null && TransactionHashes.hasMarker(fileHash)
            ? candidate
            : TransactionStatus.createUnrecorded(
                State.UNRESOLVED,
                "RC01",
                "bank %d paid these identifiers and details at position=%d, but the directory now gives the message's agents other banks"
                    .formatted(payment.getBankId(), payment.getPosition()));
      }
    }
    return status;
  }

  private TransactionStatus compareCredit(
      Instruction row, Supplier<TransferReceipt> paymentReader) {
    TransferReceipt payment;
    try {
      payment = paymentReader.get();
    } catch (RefusalException refusal) {
      return describeRefusal(refusal);
    }
    Transfer recorded = incoming.readPayersEntry(payment).getTransfer();
    if (recorded.amount() != row.transfer().amount()
        || !recorded.currency().equals(row.transfer().currency())) {
      return TransactionStatus.createConflict(
          "the amount differs from that of the payment at position=" + payment.getPosition());
    }
    if (LegacyReferences.mayBeDerived(recorded)) {
      return TransactionStatus.createUnrecorded(
          State.UNRESOLVED,
          "NARR",
          "the payment at position=%d has these identifiers and this amount, but a release before 0.4.0 may have made it, so its details cannot be compared; confirm them with the payer"
              .formatted(payment.getPosition()));
    }
    if (!FileTag.hasEqualDetails(
        row.withAccounts(recorded.payerAccount(), recorded.payeeAccount()), recorded)) {
      return TransactionStatus.createConflict(
          "the payment at position=%d has these identifiers and this amount, but %s"
              .formatted(
                  payment.getPosition(),
                  recorded.detailsHash() == null ? "no details hash to compare" : "other details"));
    }
    return TransactionStatus.createRecorded(incoming.readLatestEntry(payment));
  }
}
