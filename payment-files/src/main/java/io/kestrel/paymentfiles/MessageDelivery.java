package io.kestrel.paymentfiles;

import io.kestrel.client.Contacts;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.message.Messenger;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each transaction of one message to its other bank, and applies the payees' acceptance
 * times. Blocking calls throw CompletionException. Thread-safe.
 */
final class MessageDelivery {
  /** {@code bankId} is null for an account that the directory does not list. */
  private record Payee(@Nullable Integer bankId, @Nullable Duration reservationDuration) {}

  private final LedgerClient ledger;
  private final @Nullable Messenger messenger;
  private final DocumentSpool documents;
  private final Payee unlistedPayee;

  /** A run decides once whether it reserves for an account, since it builds each transfer again. */
  private final Map<Long, Payee> payeesByAccount = new ConcurrentHashMap<>();

  /** {@code requestedDuration} is the caller's time for reservations, or null. */
  MessageDelivery(
      LedgerClient ledger, InstructionSpool spool, @Nullable Duration requestedDuration) {
    this.ledger = ledger;
    this.messenger = ledger.findMessenger();
    this.documents = spool.getDocuments();
    this.unlistedPayee = new Payee(null, requestedDuration);
  }

  /**
   * Returns the routed {@code row}, or throws {@link RefusalException} if it cannot be delivered.
   * Blocks.
   */
  Instruction prepareRow(Instruction row) {
    if (messenger == null || row.documentOffset() == DocumentSpool.NO_DOCUMENT) {
      return row;
    }
    Contacts contacts = ledger.readContacts();
    long account = row.transfer().payeeAccount();
    Integer bankId =
        ledger
            .readDirectory(/* mustBeCurrent= */ false)
            .findEntryByAccount(account)
            .map(DirectoryEntry::bankId)
            .orElse(null);
    if (bankId != null) {
      payeesByAccount.putIfAbsent(
          account,
          new Payee(
              bankId,
              Messenger.selectReservationDuration(
                  contacts, bankId, unlistedPayee.reservationDuration)));
    }
    // Any bank may own an account that the directory does not list.
    Stream<Integer> candidateBankIds =
        bankId != null
            ? Stream.of(bankId)
            : contacts.listContacts().stream().map(BankContact::bankId);
    if (candidateBankIds.anyMatch(id -> contacts.findEncryptionKey(id).isPresent())) {
      var _ = documents.readDocument(row.documentOffset());
    }
    return row;
  }

  private Payee getPayee(Instruction row) {
    return payeesByAccount.getOrDefault(row.transfer().payeeAccount(), unlistedPayee);
  }

  /** Returns null if {@code row} is paid at once. */
  @Nullable Duration findReservationDuration(Instruction row) {
    return getPayee(row).reservationDuration;
  }

  /**
   * Runs {@code submission} once the message of {@code transfer}, which pays {@code row}, is
   * stored.
   */
  CompletableFuture<Outcome> submitPayment(
      Instruction row, Transfer transfer, Supplier<CompletableFuture<Outcome>> submission) {
    return submitPayment(row, getPayee(row).bankId, transfer, submission);
  }

  private CompletableFuture<Outcome> submitPayment(
      Instruction row,
      @Nullable Integer payeeBankId,
      Transfer transfer,
      Supplier<CompletableFuture<Outcome>> submission) {
    if (messenger == null || row.documentOffset() == DocumentSpool.NO_DOCUMENT) {
      return submission.get();
    }
    byte[] document;
    try {
      document = documents.readDocument(row.documentOffset());
    } catch (RefusalException _) {
      // The payee has no encryption key, or the payment is recorded already.
      return submission.get();
    }
    AtomicBoolean isSubmitted = new AtomicBoolean();
    return messenger
        .deliverPayment(
            payeeBankId,
            transfer,
            document,
            () -> {
              isSubmitted.set(true);
              return submission.get();
            },
            () -> ledger.refuseTransfer(transfer))
        .thenApply(outcome -> isSubmitted.get() ? outcome : ledger.reportOutcome(outcome));
  }

  /**
   * Delivers the message of {@code row} if {@code outcome}, which is that of {@code transfer},
   * shows a recorded payment. Returns {@code outcome}, even if the delivery fails.
   */
  CompletableFuture<Outcome> deliverResend(Instruction row, Transfer transfer, Outcome outcome) {
    return submitPayment(
        row, /* payeeBankId= */ null, transfer, () -> CompletableFuture.completedFuture(outcome));
  }

  /**
   * Stores the message of the commit, rejection or return {@code id} of {@code original}. Blocks.
   *
   * @param isRecorded whether the ledger has {@code id}, whose outcome no failure may then hide
   */
  void deliverFollowUp(
      FollowUp followUp,
      TransferKind kind,
      UUID id,
      TransferReceipt original,
      byte[] reference,
      boolean isRecorded) {
    FollowUp.Amount returned = followUp.returnedAmount();
    long amount = returned == null ? original.getTransfer().amount() : returned.minorUnits();
    try {
      if (messenger != null
          && ledger
              .readContacts()
              .findEncryptionKey(original.getEntry().getPayerBankId())
              .isPresent()) {
        messenger
            .deliverFollowUp(
                kind,
                id,
                original,
                amount,
                reference,
                documents.readDocument(followUp.documentOffset()))
            .join();
      }
    } catch (CompletionException | RefusalException | KestrelException exception) {
      if (!isRecorded) {
        throw exception instanceof KestrelException
            ? new CompletionException(exception)
            : exception;
      }
    }
  }
}
