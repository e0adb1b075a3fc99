package io.kestrel.paymentfiles;

import io.kestrel.client.BankClient;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RegionalReader;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.legacy.LegacyReferences;
import io.kestrel.command.Retries;
import io.kestrel.command.Staleness;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the payments to one bank that messages name. An entry is final, so each read tries the
 * bank's region first, and only an absence waits for a current ledger. Calls block, and throw
 * {@link CompletionException} or {@link CommandFailure} if a read fails. Thread-safe.
 */
record IncomingPayments(BankClient bank, LedgerClient ledger, RowRouter router) {

  /**
   * Returns the settled payment or leg, or the reservation.
   *
   * @param position a clearing system reference, or {@link Entry#NO_POSITION}
   * @throws RefusalException if there is none, or if it contradicts {@code route}
   */
  TransferReceipt getPayment(Identifiers.Transaction ids, long position, Route route) {
    router.requireBank(route.payee(), bank.getBankId());
    TransferReceipt payment =
        resolveIdentifiers(ids, position, () -> router.getBankId(route.payer()));
    router.requireBank(route.payer(), payment.getEntry().getPayerBankId());
    return requireStatedAccounts(payment, route);
  }

  /** Like {@link #getPayment}, for a payer that is known without the directory. */
  TransferReceipt getPaymentOfBank(
      Identifiers.Transaction ids, long position, Route route, int payerBankId) {
    return requireStatedAccounts(resolveIdentifiers(ids, position, () -> payerBankId), route);
  }

  /** Like {@link #getPayment}, for identifiers under which only one bank may have paid. */
  TransferReceipt getPaymentOfAnyBank(Identifiers.Transaction ids, Route route) {
    router.requireBank(route.payee(), bank.getBankId());
    List<Integer> payerBankIds =
        streamPayments(ids.listKeys().getFirst()).limit(2).map(TransferReceipt::getBankId).toList();
    if (payerBankIds.isEmpty()) {
      throw new RefusalException(
          "NOOR",
          "bank %d has received no payment or reservation with these identifiers"
              .formatted(bank.getBankId()));
    }
    if (payerBankIds.size() > 1) {
      throw new RefusalException(
          TransactionStatus.State.UNRESOLVED,
          "RC01",
          "the banks %s have paid under these identifiers; name the payer's bank in InstdAgt"
              .formatted(payerBankIds));
    }
    return getPaymentOfBank(ids, Entry.NO_POSITION, route, payerBankIds.getFirst());
  }

  /** Like {@link #getPayment} without a position, and null instead of a refusal. */
  @Nullable TransferReceipt findPayment(Identifiers.Transaction ids, Route route) {
    try {
      return getPayment(ids, Entry.NO_POSITION, route);
    } catch (RefusalException _) {
      return null;
    }
  }

  private static TransferReceipt requireStatedAccounts(TransferReceipt payment, Route route) {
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
        ? readRegion(reader -> reader.findReservationEnd(payment))
            .or(() -> ledger.findReservationEnd(payment.getPosition()))
            .orElse(payment)
        : payment;
  }

  /** Every identifier that names a payment to this bank must name the same one. */
  private TransferReceipt resolveIdentifiers(
      Identifiers.Transaction ids, long position, IntSupplier payerBankId) {
    TransferReceipt positioned =
        position == Entry.NO_POSITION ? null : findByPosition(ids, position);
    List<TransferReceipt> payments =
        ids.listKeys().isEmpty()
            ? Optional.ofNullable(positioned).stream().toList()
            : findByKeys(
                positioned == null
                    ? payerBankId.getAsInt()
                    : positioned.getEntry().getPayerBankId(),
                ids.listKeys());
    if (payments.stream()
        .allMatch(payment -> ids.hasOtherUetr(readPayersEntry(payment).getTransfer()))) {
      throw new RefusalException(
          "NOOR",
          "bank %d has received no payment or reservation with these identifiers from this payer"
              .formatted(bank.getBankId()));
    }
    if (payments.size() == 2 && isReusedTxId(ids, payments.getFirst(), payments.getLast())) {
      payments = payments.subList(0, 1);
    }
    List<Long> positions =
        Stream.concat(payments.stream(), Stream.ofNullable(positioned))
            .map(TransferReceipt::getPosition)
            .distinct()
            .toList();
    if (positions.size() > 1) {
      throw new RefusalException(
          TransactionStatus.State.CONFLICT,
          "AM05",
          "the identifiers name the payments at positions=%s, expected one payment"
              .formatted(positions));
    }
    return payments.getFirst();
  }

  /**
   * A bank that keys on UETRs alone may reuse a TxId that it has paid as an ID, or with a release
   * before 0.4.0. Such a release also paid several UETRs with one TxId, in any order.
   */
  private boolean isReusedTxId(
      Identifiers.Transaction ids, TransferReceipt uetrPayment, TransferReceipt txIdPayment) {
    return uetrPayment.getTransfer().alternateId() == null
        && (hasTxIdAsId(ids, txIdPayment)
            || ((txIdPayment.getPosition() < uetrPayment.getPosition()
                    || LegacyReferences.mayBeDerived(uetrPayment.getTransfer()))
                && LegacyReferences.mayBeDerived(txIdPayment.getTransfer())));
  }

  /**
   * Returns whether the payer passed the text of the TxId as the ID of {@code payment}. That sets
   * no key policy, so the payer may have used the TxId for another payment too.
   */
  boolean hasTxIdAsId(Identifiers.Transaction ids, TransferReceipt payment) {
    Transfer transfer = readPayersEntry(payment).getTransfer();
    UUID alternateId = transfer.alternateId();
    return transfer.hasDerivedId()
        && alternateId != null
        && alternateId.equals(ids.findTransactionKey());
  }

  /**
   * Finds the payments of all banks that precede the directory's last change, and that have {@code
   * position} or else the first key of {@code ids}. The agents of those may have moved.
   */
  List<TransferReceipt> listEarlierPayments(Identifiers.Transaction ids, long position) {
    TransferReceipt positioned =
        position == Entry.NO_POSITION ? null : findByPosition(ids, position);
    return (positioned != null || ids.listKeys().isEmpty()
            ? Stream.ofNullable(positioned)
            : streamPayments(ids.listKeys().getFirst()))
        .filter(payment -> router.hasChangedSince(payment.getPosition()))
        .toList();
  }

  /** Returns such payments under any key of {@code ids}, since a payment may lack the first. */
  List<TransferReceipt> listEarlierPaymentsByAnyKey(Identifiers.Transaction ids) {
    return ids.listKeys().stream()
        .flatMap(this::streamPayments)
        .filter(payment -> router.hasChangedSince(payment.getPosition()))
        .toList();
  }

  /**
   * Returns the payments of other banks under the first key of {@code ids}. They include all that
   * precede {@code payment} or the directory's last change.
   */
  Stream<TransferReceipt> streamOtherPaymentsInRegion(
      Identifiers.Transaction ids, TransferReceipt payment) {
    return ids.listKeys().stream()
        .limit(1)
        .flatMap(
            key ->
                streamPayments(
                    bankId -> readRegion(reader -> reader.findNextIncomingPayment(bankId, key))))
        .filter(other -> other.getBankId() != payment.getEntry().getPayerBankId());
  }

  private Stream<TransferReceipt> streamPayments(UUID key) {
    return streamPayments(bankId -> findNextPayment(bankId, key));
  }

  private static Stream<TransferReceipt> streamPayments(
      IntFunction<Optional<TransferReceipt>> nextPaymentFinder) {
    return Stream.iterate(
            nextPaymentFinder.apply(0),
            Optional::isPresent,
            previous -> {
              int bankId = previous.orElseThrow().getBankId();
              return bankId == Integer.MAX_VALUE
                  ? Optional.empty()
                  : nextPaymentFinder.apply(bankId + 1);
            })
        .map(Optional::orElseThrow);
  }

  /**
   * Returns the entry that has the keys and the details of {@code payment}, which a credit copy
   * lacks.
   */
  TransferReceipt readPayersEntry(TransferReceipt payment) {
    return payment.getEntry().isCreditCopy()
        ? findNextPayment(payment.getBankId(), payment.getTransfer().id()).orElseThrow()
        : payment;
  }

  /**
   * Returns whether the payer recorded {@code key} with {@code payment}, or with a resend of it.
   */
  boolean hasKey(TransferReceipt payment, UUID key) {
    Transfer transfer = payment.getTransfer();
    return key.equals(transfer.id())
        || key.equals(transfer.alternateId())
        || findByKey(payment.getBankId(), key)
            .filter(found -> found.getPosition() == payment.getPosition())
            .isPresent();
  }

  private List<TransferReceipt> findByKeys(int payerBankId, List<UUID> keys) {
    Optional<TransferReceipt> first =
        readRegion(reader -> reader.findIncomingPayment(payerBankId, keys.getFirst()));
    if (first.isPresent() && FollowUpBindings.hasOwnKeys(first.get(), keys)) {
      return List.of(first.get());
    }
    // The reads start together, so they share the wait for a current ledger.
    return keys.stream()
        .gather(Gatherers.mapConcurrent(keys.size(), key -> findByKey(payerBankId, key)))
        .flatMap(Optional::stream)
        .toList();
  }

  Optional<TransferReceipt> findByKey(int payerBankId, UUID key) {
    return awaitPayment(() -> bank.findIncomingPayment(payerBankId, key));
  }

  private Optional<TransferReceipt> findNextPayment(int firstPayerBankId, UUID key) {
    return awaitPayment(() -> bank.findNextIncomingPayment(firstPayerBankId, key));
  }

  private <T> T readRegion(Function<RegionalReader, CompletableFuture<T>> read) {
    return Retries.awaitRead(() -> read.apply(bank.getRegionalReader()), bank.getTimeout());
  }

  private Optional<TransferReceipt> awaitPayment(
      Supplier<CompletableFuture<Verified<Optional<TransferReceipt>>>> read) {
    Verified<Optional<TransferReceipt>> answer = Retries.awaitRead(read, bank.getTimeout());
    if (answer.value().isEmpty()) {
      Staleness.requireCurrent(answer);
    }
    return answer.value();
  }

  /**
   * Returns {@code followUp} without a clearing system reference that names no credit, such as that
   * of another system, so that it confirms no other identifier.
   */
  FollowUp omitForeignReference(FollowUp followUp) {
    return followUp.position() != Entry.NO_POSITION
            && !followUp.ids().listKeys().isEmpty()
            && findByPosition(followUp.ids(), followUp.position()) == null
        ? followUp.withoutPosition()
        : followUp;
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
    return reservation == null ? payment : findIncomingEntry(reservation.position());
  }

  private @Nullable TransferReceipt findIncomingEntry(long position) {
    try {
      return readRegion(reader -> reader.findEntry(position))
                      .orElseGet(
                          () ->
                              Retries.awaitRead(() -> bank.getEntry(position), bank.getTimeout())
                                  .value())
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
