package io.kestrel.client.message;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.client.BankCall;
import io.kestrel.client.BankClient;
import io.kestrel.client.BankSigner;
import io.kestrel.client.Contacts;
import io.kestrel.client.Directory;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.mailbox.ContactCache;
import io.kestrel.client.mailbox.MailboxConnection;
import io.kestrel.client.mailbox.MailboxConnections;
import io.kestrel.client.mailbox.MailboxLogin;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.directory.EncryptionKey;
import io.kestrel.protocol.directory.SignedEncryptionKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a bank's messages with its transfers. A message is durable in a mailbox before its transfer
 * is submitted, and a bank without an encryption key gets only the transfer. It calls the bank's
 * {@code Signer} on several threads. Thread-safe.
 */
public final class Messenger implements AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 64 << 10;

  private final BankClient bank;
  private final ContactCache contacts;
  private final MailboxConnections connections;

  /** Signs, encrypts and decrypts. Its idle threads end. */
  private final ForkJoinPool workers = new ForkJoinPool();

  public Messenger(BankClient bank) {
    this.bank = bank;
    this.contacts = new ContactCache(bank);
    this.connections =
        new MailboxConnections(
            bank.getSigner().getSigning(), key -> MailboxLogin.create(bank.getSigner(), key));
  }

  /** Returns the contacts, which are refreshed every 2 seconds. Only the first call waits. */
  public CompletableFuture<Contacts> getContacts() {
    return contacts.getContacts();
  }

  /** Returns the result of a read that starts after this call. */
  public CompletableFuture<Contacts> refreshContacts() {
    return contacts.refreshContacts();
  }

  /**
   * Pays with a message, as {@link BankClient#submit} does without one. It reserves the amount if
   * the payee's bank requires acceptance, and is refused if no mailbox stores the message.
   *
   * @param directory shows the owner of the payee's account. The owner of an account that it does
   *     not list gets the message after the payment.
   * @param payment has a details hash, which should commit to {@code content}
   */
  public CompletableFuture<Outcome> submitPayment(
      Directory directory, Transfer payment, byte[] content) {
    requireSize(content);
    if (payment.detailsHash() == null) {
      throw new IllegalArgumentException(
          "the payment has no detailsHash, expected one that commits to its message");
    }
    Integer payeeBankId =
        directory
            .findEntryByAccount(payment.payeeAccount())
            .map(DirectoryEntry::bankId)
            .orElse(null);
    return bank.submitAfterReads(
        new PaymentKeys(payment.id(), payment.alternateId()).toList(),
        client ->
            getContacts()
                .thenCompose(
                    listing -> {
                      Transfer transfer = applyAcceptanceTime(listing, payeeBankId, payment);
                      return deliverPayment(
                          payeeBankId,
                          transfer,
                          content,
                          () -> client.submit(transfer),
                          () -> client.submitWhile(transfer, () -> false));
                    }));
  }

  private static Transfer applyAcceptanceTime(
      Contacts listing, @Nullable Integer payeeBankId, Transfer payment) {
    Duration requested =
        payment.action() instanceof Action.Reservation reservation
            ? Duration.ofMillis(reservation.deadlineMillis() - System.currentTimeMillis())
            : null;
    Duration duration = selectReservationDuration(listing, payeeBankId, requested);
    return duration == null || duration.equals(requested)
        ? payment
        : payment.withAction(
            new Action.Reservation(System.currentTimeMillis() + duration.toMillis()));
  }

  /**
   * Returns the shorter of {@code requested} and the payee's acceptance time, or null for neither.
   */
  public static @Nullable Duration selectReservationDuration(
      Contacts listing, @Nullable Integer payeeBankId, @Nullable Duration requested) {
    long acceptanceMillis =
        payeeBankId == null
            ? 0
            : listing.findContact(payeeBankId).map(BankContact::acceptanceMillis).orElse(0L);
    return acceptanceMillis == 0 || (requested != null && requested.toMillis() <= acceptanceMillis)
        ? requested
        : Duration.ofMillis(acceptanceMillis);
  }

  /**
   * The steps of {@link #submitPayment}, for a caller that submits in its own way.
   *
   * @param payeeBankId null if only the receipt will show it
   * @param refusal sends nothing, and gives a refusal only if no earlier submission can be recorded
   */
  public CompletableFuture<Outcome> deliverPayment(
      @Nullable Integer payeeBankId,
      Transfer payment,
      byte[] content,
      Supplier<CompletableFuture<Outcome>> submission,
      Supplier<CompletableFuture<Outcome>> refusal) {
    UUID key = MessageKeys.deriveForPayment(payment);
    CompletableFuture<Void> delivery =
        payeeBankId == null
            ? CompletableFuture.completedFuture(null)
            : deliverMessage(payeeBankId, key, content);
    return delivery
        .handle((ignored, failure) -> Optional.ofNullable(failure))
        .thenCompose(
            failure ->
                failure.isEmpty()
                    ? submission.get()
                    : refusal.get().thenApply(outcome -> explainRefusal(outcome, failure.get())))
        .thenCompose(
            outcome -> deliverForReceipt(outcome, payeeBankId == null ? null : key, content));
  }

  private static Outcome explainRefusal(Outcome outcome, Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? requireNonNullElse(failure.getCause(), failure)
            : failure;
    return outcome instanceof Outcome.Refused
        ? new Outcome.Refused(
            cause instanceof KestrelException exception
                ? exception.getCode()
                : ErrorCode.UNREACHABLE,
            "not sent, since its message was not stored: " + cause.getMessage())
        : outcome;
  }

  /**
   * A resend may be recorded under another of its IDs. The outcome stands if this delivery fails,
   * and a further resend repeats it.
   */
  private CompletableFuture<Outcome> deliverForReceipt(
      Outcome outcome, @Nullable UUID deliveredKey, byte[] content) {
    if (outcome instanceof Outcome.Saved saved) {
      TransferEntry entry = saved.receipt().getEntry();
      UUID key = MessageKeys.deriveForPayment(entry.transfer());
      if ((entry.result() == ResultCode.OK || entry.result() == ResultCode.RESERVED)
          && !entry.hasCreditCopy()
          && !key.equals(deliveredKey)) {
        return deliverMessage(entry.getPayeeBankId(), key, content)
            .handle((ignored, failure) -> outcome);
      }
    }
    return CompletableFuture.completedFuture(outcome);
  }

  /**
   * Commits or rejects all of {@code reservation}, with a message to the payer's bank. The future
   * fails, and this call has submitted nothing, if no mailbox stores the message.
   */
  public CompletableFuture<Outcome> answerReservation(
      UUID id, TransferReceipt reservation, boolean isAccepted, byte[] content) {
    long amount = reservation.getTransfer().amount();
    return submitFollowUp(
        isAccepted ? TransferKind.COMMIT : TransferKind.REJECTION,
        id,
        reservation,
        amount,
        /* reference= */ new byte[0],
        content,
        client ->
            isAccepted
                ? client.commitReservation(id, reservation, amount)
                : client.rejectReservation(id, reservation));
  }

  /** Does the same for {@link BankClient#returnTransfer}. */
  public CompletableFuture<Outcome> returnTransfer(
      UUID id, TransferReceipt credit, long amount, byte[] reference, byte[] content) {
    return submitFollowUp(
        TransferKind.RETURN,
        id,
        credit,
        amount,
        reference,
        content,
        client ->
            client.returnTransfer(
                id, credit.getPosition(), amount, reference, bank.getRecoveryCount()));
  }

  private CompletableFuture<Outcome> submitFollowUp(
      TransferKind kind,
      UUID id,
      TransferReceipt original,
      long amount,
      byte[] reference,
      byte[] content,
      Function<BankClient, CompletableFuture<Outcome>> submission) {
    CompletableFuture<Void> delivery =
        deliverFollowUp(kind, id, original, amount, reference, content);
    BankCall call = bank.beginCall(List.of());
    return delivery
        .thenCompose(ignored -> submission.apply(call.getClient()))
        .whenComplete((outcome, failure) -> call.close())
        .copy();
  }

  /** Stores the message of the commit, rejection or return {@code id}, which is submitted next. */
  public CompletableFuture<Void> deliverFollowUp(
      TransferKind kind,
      UUID id,
      TransferReceipt original,
      long amount,
      byte[] reference,
      byte[] content) {
    return deliverMessage(
        original.getEntry().getPayerBankId(),
        MessageKeys.deriveForFollowUp(kind, id, amount, reference),
        content);
  }

  /**
   * Sends a message that moves no money. Equal content is one item of the recipient's inbox,
   * however often it is sent. Fails with {@code NOT_FOUND} if the recipient has no encryption key.
   */
  public CompletableFuture<Void> sendNotice(int recipientBankId, byte[] content) {
    requireSize(content);
    UUID key = MessageKeys.deriveForNotice(bank.getBankId(), recipientBankId, content);
    return getContacts()
        .thenCompose(
            listing ->
                listing.findEncryptionKey(recipientBankId).isPresent()
                    ? CompletableFuture.completedFuture(listing)
                    : refreshContacts())
        .thenCompose(
            listing -> {
              if (listing.findEncryptionKey(recipientBankId).isEmpty()) {
                throw new KestrelException(
                    Failures.create(
                        ErrorCode.NOT_FOUND,
                        "bankId=%d has no encryption key, so it receives no messages"
                            .formatted(recipientBankId)));
              }
              return storeMessage(listing, recipientBankId, key, /* isNotice= */ true, content);
            });
  }

  private CompletableFuture<Void> deliverMessage(int recipientBankId, UUID key, byte[] content) {
    return getContacts()
        .thenCompose(
            listing -> storeMessage(listing, recipientBankId, key, /* isNotice= */ false, content));
  }

  private CompletableFuture<Void> storeMessage(
      Contacts listing, int recipientBankId, UUID key, boolean isNotice, byte[] content) {
    EncryptionKey recipientKey = listing.findEncryptionKey(recipientBankId).orElse(null);
    if (recipientKey == null) {
      return CompletableFuture.completedFuture(null);
    }
    requireSize(content);
    MessageAddress address = MessageKeys.createAddress(bank.getBankId(), key);
    MailboxConnection connection = getHomeConnection(listing);
    return CompletableFuture.supplyAsync(
            () ->
                Envelopes.sealMessage(
                    bank.getSigner(), recipientBankId, recipientKey, address, content),
            workers)
        .thenCompose(
            envelope ->
                connection.storeMessage(
                    SealedMessage.newBuilder()
                        .setAddress(address)
                        .setRecipientBankId(recipientBankId)
                        .setIsNotice(isNotice)
                        .setEnvelope(UnsafeByteOperations.unsafeWrap(envelope))
                        .build()));
  }

  private static void requireSize(byte[] content) {
    if (content.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "the message has %d bytes, expected at most %d"
              .formatted(content.length, MAX_MESSAGE_BYTES));
    }
  }

  MailboxConnection getHomeConnection(Contacts listing) {
    return connections.getConnection(
        listing
            .findMailbox(bank.getBankId())
            .orElseThrow(
                () ->
                    new KestrelException(
                        Failures.create(
                            ErrorCode.UNREACHABLE,
                            "no active region has a mailbox; the operators must run 'kestrel"
                                + " directory set-mailbox'"))));
  }

  /** Applies {@code function} on all cores, and keeps the order. */
  <T, R> List<R> mapInParallel(List<T> values, Function<T, R> function) {
    return CompletableFuture.supplyAsync(
            () -> values.parallelStream().map(function).toList(), workers)
        .join();
  }

  /** Creates a key in {@code keys}, and returns it for the operators to list. Blocks. */
  public SignedEncryptionKey createEncryptionKey(DecryptionKeys keys) throws IOException {
    int number =
        keys.selectNextNumber(
            getContacts()
                .join()
                .findEncryptionKey(bank.getBankId())
                .map(EncryptionKey::number)
                .orElse(0));
    PrivateKey seed = PrivateKey.generate(new SecureRandom());
    EncryptionKey key = DecryptionKeys.deriveEncryptionKey(number, seed);
    BankSigner signer = bank.getSigner();
    Signature signature =
        signer.signMessage(Domain.ENCRYPTION_KEY, key.createSignedMessage(signer.getBankId()));
    keys.writeKey(number, seed);
    return new SignedEncryptionKey(key, signer.getKeyId(), signature);
  }

  @Override
  public void close() {
    contacts.close();
    connections.close();
  }
}
