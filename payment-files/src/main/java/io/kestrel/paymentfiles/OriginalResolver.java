package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.TransactionStatus.State;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.TransactionHashes;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the original of one transaction of a pacs.004 or a pacs.002, whatever has happened to the
 * directory. A UETR names one payment. A {@code TxId} needs the payer's bank too, which is that of
 * the transaction's {@link FollowUpBindings binding}, or else the directory's unless an earlier
 * transaction contradicts that. Calls block, and throw as those of {@link IncomingPayments} do.
 *
 * @param key that of the transaction's binding
 * @param idDeriver gives the ID of the transfer that executes the transaction for an original
 */
record OriginalResolver(
    IncomingPayments incoming,
    FollowUpBindings bindings,
    FollowUp followUp,
    UUID key,
    Function<TransferReceipt, UUID> idDeriver) {
  /**
   * Returns the original if the transaction may be executed without waiting for a binding, and
   * otherwise null. Only reads within the region precede that.
   */
  @Nullable TransferReceipt findUnambiguousOriginal() {
    UUID transactionKey = followUp.ids().findTransactionKey();
    Map<UUID, TransferReceipt> entries =
        incoming
            .ledger()
            .findEntriesInRegion(
                isNamedByTxIdAlone()
                    ? List.of(
                        key,
                        FollowUpBindings.deriveMarkerKey(followUp, requireNonNull(transactionKey)))
                    : List.of(key));
    TransferReceipt binding = entries.get(key);
    if (binding != null && FollowUpBindings.hasAgentTag(binding)) {
      return getOriginalOfBank(bindings.readBankId(binding));
    }
    if (!entries.isEmpty() || !followUp.timeError().isEmpty()) {
      return null;
    }
    TransferReceipt payment;
    try {
      payment = getOriginalByDirectory();
    } catch (RefusalException _) {
      return null;
    }
    return FollowUpBindings.hasOwnKeys(payment, followUp.ids().listKeys())
            && !incoming.hasTxIdAsId(followUp.ids(), payment)
            && (followUp.returnedAmount() == null
                ? isUnambiguousAnswer(payment)
                : isUnambiguousReturn(payment))
        ? payment
        : null;
  }

  /** The answer's ID excludes an equal answer for another bank, but not one in other words. */
  private boolean isUnambiguousAnswer(TransferReceipt payment) {
    return payment.getResult() == ResultCode.RESERVED
        && (!isNamedByTxIdAlone()
            || incoming
                .streamOtherPaymentsInRegion(followUp.ids(), payment)
                .noneMatch(other -> incoming.router().hasChangedSince(other.getPosition())));
  }

  /** A resend for another bank's later payment must be able to {@link #cancelUnboundReturns}. */
  private boolean isUnambiguousReturn(TransferReceipt payment) {
    return (followUp.position() != Entry.NO_POSITION || hasEqualAgents(payment))
        && incoming.streamOtherPaymentsInRegion(followUp.ids(), payment).findAny().isEmpty();
  }

  /**
   * While an earlier payment was the only one with its identifiers, this return may have been sent
   * for it, and may overtake its binding. Cancelling that ID excludes it, or else shows it.
   */
  private void cancelUnboundReturns(TransferReceipt payment) {
    List<TransferReceipt> others =
        incoming
            .streamOtherPaymentsInRegion(followUp.ids(), payment)
            .filter(other -> other.getPosition() < payment.getPosition() && hasEqualAgents(other))
            .toList();
    if (others.isEmpty() || isRecorded(key) || isExecuted(payment)) {
      return;
    }
    for (TransferReceipt other : others) {
      if (!bindings.tryCancelId(idDeriver.apply(other))) {
        throw createOtherBankRefusal(other, payment);
      }
    }
  }

  private boolean hasEqualAgents(TransferReceipt payment) {
    return FileTag.hasEqualAgents(
        followUp.route(), incoming.readPayersEntry(payment).getTransfer());
  }

  private TransferReceipt getOriginalByDirectory() {
    return requireOriginal(
        incoming.getPayment(followUp.ids(), followUp.position(), followUp.route()));
  }

  /** Returns the original, once the transaction is bound to its bank. */
  TransferReceipt bindOriginal() {
    TransferReceipt payment;
    try {
      payment = getOriginalByDirectory();
    } catch (RefusalException refusal) {
      return precedesItsPosition()
          ? new OriginalResolver(incoming, bindings, followUp.withoutPosition(), key, idDeriver)
              .bindOriginal()
          : findOriginalOfFormerBank(refusal);
    }
    if (isNamedByTxIdAlone() && !isRecorded(key) && !isExecuted(payment)) {
      rejectOtherBanks(payment);
      rejectPayerOfUnrecordedTxId(payment);
    }
    if (followUp.returnedAmount() != null && followUp.position() == Entry.NO_POSITION) {
      cancelUnboundReturns(payment);
    }
    return bindPayment(payment, /* isRouted= */ true);
  }

  /** Such a position was another system's reference, which the ledger has reached since. */
  private boolean precedesItsPosition() {
    if (followUp.position() == Entry.NO_POSITION || followUp.ids().listKeys().isEmpty()) {
      return false;
    }
    // Release 0.4.0 recorded no binding, but only the execution.
    TransferReceipt payment = incoming.findPayment(followUp.ids(), followUp.route());
    List<UUID> keys =
        Stream.concat(
                Stream.of(key, FollowUpBindings.deriveForeignReferenceKey(followUp)),
                Stream.ofNullable(payment).map(idDeriver))
            .toList();
    return incoming.ledger().findEntries(keys).values().stream()
        .anyMatch(entry -> entry.getPosition() < followUp.position());
  }

  /** Returns {@code payment}, or the original in the bank to which the transaction was bound. */
  TransferReceipt bindPayment(TransferReceipt payment, boolean isRouted) {
    int payerBankId = payment.getEntry().getPayerBankId();
    int boundBankId;
    try {
      boundBankId = bindings.bindKey(key, followUp, payment, isRouted);
    } catch (CommandFailure failure) {
      // The resend of an executed transaction moves no money, so it needs no write.
      if (!isExecuted(payment)) {
        throw failure;
      }
      boundBankId = requireNonNullElse(bindings.findPayerBankId(key), payerBankId);
    }
    return boundBankId == payerBankId ? payment : getOriginalOfBank(boundBankId);
  }

  /** Throws {@code refusal} unless an earlier directory may have led to an original. */
  private TransferReceipt findOriginalOfFormerBank(RefusalException refusal) {
    Integer boundBankId = bindings.findPayerBankId(key);
    if (boundBankId != null) {
      return getOriginalOfBank(boundBankId);
    }
    if (isNamedByTxIdAlone()) {
      rejectOtherBanks(incoming.findPayment(followUp.ids(), followUp.route()));
      throw refusal;
    }
    List<TransferReceipt> payments =
        incoming.listEarlierPayments(followUp.ids(), followUp.position());
    if (payments.size() != 1) {
      throw refusal;
    }
    TransferReceipt payment = getOriginalOfBank(payments.getFirst().getEntry().getPayerBankId());
    if (!isExecuted(payment)) {
      // A wrong position names another payment, so it does not outweigh the payer's agent.
      UUID uetr = followUp.ids().findUetr();
      if (uetr == null || !incoming.hasKey(payment, uetr)) {
        throw refusal;
      }
      incoming.router().requireBank(followUp.route().payee(), incoming.bank().getBankId());
      // A UETR is the same on every route, so only the entry shows whom the agent named.
      if (!hasEqualAgents(payment)) {
        throw new RefusalException(
            State.UNRESOLVED,
            "RC01",
            "bank %d paid this UETR at position=%d, but neither the directory nor that entry shows that the message's agent names that bank; for that payment, name the agent that it has now"
                .formatted(payment.getEntry().getPayerBankId(), payment.getPosition()));
      }
    }
    return bindPayment(payment, /* isRouted= */ false);
  }

  /**
   * Throws {@link RefusalException} if the agent and the {@code TxId} may have named the payment of
   * another bank than that of {@code current}: by the binding of any transaction, or because an
   * equal one was executed for it. Release 0.4.0 recorded no bindings.
   *
   * @param current the original by the current directory, or null if that gives none
   */
  private void rejectOtherBanks(@Nullable TransferReceipt current) {
    for (TransferReceipt other : incoming.listEarlierPayments(followUp.ids(), Entry.NO_POSITION)) {
      int bankId = other.getEntry().getPayerBankId();
      if ((current == null || bankId != current.getEntry().getPayerBankId())
          && (hasUnboundExecution(other) || mayHaveNamedPayment(other, current))) {
        throw createOtherBankRefusal(other, current);
      }
    }
  }

  private RefusalException createOtherBankRefusal(
      TransferReceipt other, @Nullable TransferReceipt current) {
    return new RefusalException(
        State.UNRESOLVED,
        "RC01",
        "an earlier transaction with this %s was for the payment of bank %d at position=%d, and the directory has changed; add the position of the original%s"
            .formatted(
                isNamedByTxIdAlone() ? "OrgnlTxId" : "OrgnlUETR",
                other.getEntry().getPayerBankId(),
                other.getPosition(),
                current == null
                    ? ""
                    : ", which is %d by the current directory".formatted(current.getPosition())));
  }

  /**
   * No search by the {@code TxId} finds the payment of a bank that keys on UETRs alone. If the
   * entry of {@code current} has the {@code TxId}, a marker is for another payment of any bank.
   */
  private void rejectPayerOfUnrecordedTxId(TransferReceipt current) {
    Integer bankId = bindings.findPayerOfUnrecordedTxId(followUp);
    UUID transactionKey = requireNonNull(followUp.ids().findTransactionKey());
    if (bankId != null
        && (bankId != current.getEntry().getPayerBankId()
            || FollowUpBindings.hasOwnKey(current, transactionKey))) {
      throw new RefusalException(
          State.UNRESOLVED,
          "RC01",
          "an earlier transaction with this agent and OrgnlTxId was for another payment, of bank %d; add the UETR or the position of the original, which is %d by the current directory"
              .formatted(bankId, current.getPosition()));
    }
  }

  /**
   * An execution under an agent that still names the payer of {@code other} is another transaction.
   */
  private boolean hasUnboundExecution(TransferReceipt other) {
    TransferReceipt execution = findExecution(other);
    return execution != null && !hasListedBinding(other, execution.getPosition());
  }

  private boolean hasListedBinding(TransferReceipt original, long endPosition) {
    return bindings.hasListedBinding(
        original.getEntry().getPayerBankId(),
        requireNonNull(followUp.ids().findTransactionKey()),
        endPosition);
  }

  /**
   * The ID of a pacs.002 depends on its MsgId, so any answer to {@code other} without a binding may
   * be this one. A late or failed answer is found only once {@code bank migrate} has recorded its
   * marker, so it is also assumed for each reservation that a message of release 0.4.0 made.
   */
  private boolean mayHaveNamedPayment(TransferReceipt other, @Nullable TransferReceipt current) {
    UUID agentKey =
        FollowUpBindings.deriveAgentKey(
            followUp,
            requireNonNull(followUp.ids().findTransactionKey()),
            other.getEntry().getPayerBankId());
    if (bindings.findPayerBankId(agentKey) != null) {
      return true;
    }
    TransferReceipt end = incoming.readLatestEntry(other);
    if (FollowUpBindings.createAgentTag(followUp).equals(end.getTransfer().fileHash())) {
      return true;
    }
    if (followUp.returnedAmount() != null
        || current == null
        || other.getResult() != ResultCode.RESERVED) {
      return false;
    }
    UUID markerKey = FailedAnswers.deriveMarkerKey(other.getPosition(), other.getTransfer().id());
    TransferReceipt marker = incoming.ledger().findEntries(List.of(markerKey)).get(markerKey);
    if (marker != null && !hasListedBinding(other, marker.getPosition())) {
      return true;
    }
    if (end.getTransfer().getKind().isSubmittedByPayee()) {
      return !FollowUpBindings.hasAgentTag(end) && !hasListedBinding(other, end.getPosition());
    }
    UUID fileHash = other.getTransfer().fileHash();
    return fileHash != null
        && !TransactionHashes.hasMarker(fileHash)
        && !hasListedBinding(other, Long.MAX_VALUE);
  }

  private TransferReceipt getOriginalOfBank(int payerBankId) {
    return requireOriginal(
        incoming.getPaymentOfBank(
            followUp.ids(), followUp.position(), followUp.route(), payerBankId));
  }

  private TransferReceipt requireOriginal(TransferReceipt payment) {
    UUID uetr = followUp.ids().findUetr();
    // A transaction that reused the TxId was a conflict, and its UETR leads to no payment.
    if (uetr != null
        && followUp.position() == Entry.NO_POSITION
        && !incoming.hasKey(payment, uetr)
        && !isExecuted(payment)) {
      throw new RefusalException(
          State.UNRESOLVED,
          "NOOR",
          "the OrgnlTxId names the payment at position=%d, which was not recorded with OrgnlUETR=%s; if a match of the payer's message gives that position, add it as the clearing system reference"
              .formatted(payment.getPosition(), uetr));
    }
    rejectAmbiguousTxId(payment);
    String mismatch = followUp.findAmountMismatch(payment);
    // After a partial commit, the original's amount is the reserved or the settled one.
    if (mismatch != null
        && followUp.findAmountMismatch(incoming.readLatestEntry(payment)) != null) {
      throw new RefusalException("AM09", mismatch);
    }
    return payment;
  }

  /**
   * A text that the payer passed as an ID may also be the unrecorded {@code TxId} of another
   * payment. It names neither by itself, and one transaction is executed for at most one of them.
   */
  private void rejectAmbiguousTxId(TransferReceipt payment) {
    UUID transactionKey = followUp.ids().findTransactionKey();
    if (transactionKey == null) {
      return;
    }
    if (isNamedByTxIdAlone()) {
      if (incoming.hasTxIdAsId(followUp.ids(), payment) && !isExecuted(payment)) {
        throw new RefusalException(
            State.UNRESOLVED,
            "RC01",
            "the OrgnlTxId was the ID of the payment at position=%d, and may be the TxId of another; add the UETR or the position of the original"
                .formatted(payment.getPosition()));
      }
    } else if (!FollowUpBindings.hasOwnKey(payment, transactionKey)) {
      TransferReceipt other =
          incoming.findByKey(payment.getBankId(), transactionKey).orElse(payment);
      if (other.getPosition() != payment.getPosition()
          && incoming.hasTxIdAsId(followUp.ids(), other)
          && isExecuted(other)
          && !isExecuted(payment)) {
        throw new RefusalException(
            State.CONFLICT,
            "AM05",
            "an equal transaction with this OrgnlTxId was executed for the payment at position=%d; for the one at position=%d, omit the OrgnlTxId"
                .formatted(other.getPosition(), payment.getPosition()));
      }
    }
  }

  private boolean isNamedByTxIdAlone() {
    return followUp.ids().findUetr() == null && followUp.position() == Entry.NO_POSITION;
  }

  private boolean isExecuted(TransferReceipt original) {
    return findExecution(original) != null;
  }

  private @Nullable TransferReceipt findExecution(TransferReceipt original) {
    UUID id = idDeriver.apply(original);
    TransferReceipt entry = incoming.ledger().findEntries(List.of(id)).get(id);
    return entry == null || entry.getResult() == ResultCode.CANCELLED ? null : entry;
  }

  private boolean isRecorded(UUID id) {
    return incoming.ledger().findEntries(List.of(id)).containsKey(id);
  }
}
