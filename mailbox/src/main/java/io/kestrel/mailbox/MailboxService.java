package io.kestrel.mailbox;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.kestrel.client.Contacts;
import io.kestrel.client.KestrelException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.mailbox.ContactCache;
import io.kestrel.client.mailbox.MailboxConnection;
import io.kestrel.client.mailbox.MailboxLogin;
import io.kestrel.client.mailbox.WriteBatcher;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MailboxGrpc;
import io.kestrel.protocol.api.MailboxReply;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.MessageAddresses;
import io.kestrel.protocol.api.NoticeQuery;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.api.SealedMessages;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The calls of {@code mailbox.proto}. Each blocks a virtual thread. */
final class MailboxService extends MailboxGrpc.MailboxImplBase {
  private static final System.Logger LOGGER = System.getLogger(MailboxService.class.getName());

  /** Of a bank's reads, which could otherwise take all connections of the database. */
  private static final int MAX_OPEN_READ_COUNT = 8;

  private static final long READ_WAIT_SECONDS = 4;

  private interface Handler<R> {
    R handleCall(MailboxLogin login) throws SQLException, InterruptedException;
  }

  private final MessageStore store;
  private final ContactCache contacts;
  private final SenderQuota quota;
  private final Forwarder forwarder;
  private final MailboxMetrics metrics;
  private final WriteBatcher<List<MessageStore.Row>> insertions;
  private final Map<Integer, Semaphore> readPermitsByBankId = new ConcurrentHashMap<>();

  MailboxService(
      MessageStore store,
      ContactCache contacts,
      SenderQuota quota,
      Forwarder forwarder,
      MailboxMetrics metrics,
      Executor executor) {
    this.store = store;
    this.contacts = contacts;
    this.quota = quota;
    this.forwarder = forwarder;
    this.metrics = metrics;
    this.insertions =
        new WriteBatcher<>(
            store.getWriterCount(),
            calls ->
                DatabaseTask.runAsync(
                    () -> store.insertRows(calls.stream().flatMap(List::stream).toList()),
                    executor));
  }

  @Override
  public void storeMessages(SealedMessages request, StreamObserver<MailboxReply> reply) {
    answerCall(reply, login -> storeMessages(login, request.getMessagesList()));
  }

  private MailboxReply storeMessages(MailboxLogin login, List<SealedMessage> messages) {
    int sizeBytes = 0;
    for (SealedMessage message : messages) {
      if (message.getEnvelope().size() > MailboxConnection.MAX_ENVELOPE_BYTES) {
        throw createFailure(
            Status.INVALID_ARGUMENT,
            "an envelope has %d bytes, expected at most %d"
                .formatted(message.getEnvelope().size(), MailboxConnection.MAX_ENVELOPE_BYTES));
      }
      if (!login.isMailbox() && message.getAddress().getSenderBankId() != login.callerId()) {
        throw createFailure(
            Status.PERMISSION_DENIED,
            "sender_bank_id=%d, expected the caller's bankId=%d"
                .formatted(message.getAddress().getSenderBankId(), login.callerId()));
      }
      sizeBytes += message.getEnvelope().size() + MailboxConnection.MESSAGE_OVERHEAD_BYTES;
    }
    if (messages.isEmpty()) {
      return MailboxReply.getDefaultInstance();
    }
    Contacts listing = requireRecipients(messages);
    List<MessageStore.Row> rows = messages.stream().map(MessageStore.Row::create).toList();
    // The sender's mailbox has charged a forwarded message.
    if (!login.isMailbox()) {
      quota.chargeBytes(login.callerId(), sizeBytes);
    }
    try {
      insertions.addWrite(rows, sizeBytes).join();
    } catch (CompletionException exception) {
      quota.addBytes(login.callerId(), login.isMailbox() ? 0 : -sizeBytes);
      throw exception;
    }
    metrics.countMessages(MailboxMetrics.Event.STORED, rows.size());
    // Two mailboxes may briefly disagree about a bank's home, so a forwarded message waits for a
    // scan.
    if (!login.isMailbox()) {
      forwarder.forwardNewRows(listing, rows);
    }
    return MailboxReply.getDefaultInstance();
  }

  /** The retention finds messages by their recipients, so each must be a bank. */
  private Contacts requireRecipients(List<SealedMessage> messages) {
    Contacts cached = contacts.getContacts().join();
    Contacts listing =
        findUnknownRecipient(cached, messages).isEmpty()
            ? cached
            : contacts.refreshContacts().join();
    OptionalInt bankId = findUnknownRecipient(listing, messages);
    if (bankId.isPresent()) {
      throw createFailure(
          Status.INVALID_ARGUMENT,
          "recipient_bank_id=%d, expected a bank of the ledger".formatted(bankId.getAsInt()));
    }
    return listing;
  }

  private static OptionalInt findUnknownRecipient(Contacts listing, List<SealedMessage> messages) {
    return messages.stream()
        .mapToInt(SealedMessage::getRecipientBankId)
        .filter(bankId -> listing.findContact(bankId).isEmpty())
        .findAny();
  }

  @Override
  public void fetchMessages(MessageAddresses request, StreamObserver<SealedMessages> reply) {
    answerRead(
        reply, login -> createReply(store.fetchRows(login.callerId(), requireAddresses(request))));
  }

  @Override
  public void listNotices(NoticeQuery request, StreamObserver<SealedMessages> reply) {
    answerRead(
        reply,
        login ->
            createReply(
                store.listNotices(
                    login.callerId(),
                    Math.max(0, request.getSkipCount()),
                    MailboxConnection.MAX_ADDRESS_COUNT)));
  }

  @Override
  public void acknowledgeNotices(MessageAddresses request, StreamObserver<MailboxReply> reply) {
    answerRead(
        reply,
        login -> {
          store.acknowledgeNotices(login.callerId(), requireAddresses(request));
          return MailboxReply.getDefaultInstance();
        });
  }

  private static List<MessageAddress> requireAddresses(MessageAddresses request) {
    if (request.getAddressesCount() > MailboxConnection.MAX_ADDRESS_COUNT) {
      throw createFailure(
          Status.INVALID_ARGUMENT,
          "addressCount=%d, expected at most %d"
              .formatted(request.getAddressesCount(), MailboxConnection.MAX_ADDRESS_COUNT));
    }
    return request.getAddressesList();
  }

  private SealedMessages createReply(List<MessageStore.Row> rows) {
    metrics.countMessages(MailboxMetrics.Event.FETCHED, rows.size());
    return SealedMessages.newBuilder()
        .addAllMessages(rows.stream().map(MessageStore.Row::message).toList())
        .build();
  }

  private <R> void answerRead(StreamObserver<R> reply, Handler<R> handler) {
    answerCall(
        reply,
        login -> {
          if (login.isMailbox()) {
            throw createFailure(
                Status.PERMISSION_DENIED, "the caller is a mailbox, expected the recipient's bank");
          }
          Semaphore permits =
              readPermitsByBankId.computeIfAbsent(
                  login.callerId(), _ -> new Semaphore(MAX_OPEN_READ_COUNT, true));
          if (!permits.tryAcquire(READ_WAIT_SECONDS, TimeUnit.SECONDS)) {
            throw createFailure(
                Status.RESOURCE_EXHAUSTED,
                "bankId=%d has its limit of %d open reads; retry later"
                    .formatted(login.callerId(), MAX_OPEN_READ_COUNT));
          }
          try {
            return handler.handleCall(login);
          } finally {
            permits.release();
          }
        });
  }

  private <R> void answerCall(StreamObserver<R> reply, Handler<R> handler) {
    Status failure;
    try {
      reply.onNext(handler.handleCall(LoginCheck.LOGIN.get()));
      reply.onCompleted();
      return;
    } catch (StatusRuntimeException exception) {
      failure = exception.getStatus();
    } catch (SQLException | CompletionException | InterruptedException exception) {
      if (exception.getCause() instanceof KestrelException cause) {
        failure =
            (cause.getCode() == ErrorCode.OVERLOADED
                    ? Status.RESOURCE_EXHAUSTED
                    : Status.UNAVAILABLE)
                .withDescription(cause.getMessage());
      } else {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "the database failed: " + Failures.sanitizeText(Failures.describeCause(exception)));
        failure = Status.UNAVAILABLE.withDescription("the mailbox's database is unavailable");
      }
    }
    metrics.countFailure(failure);
    reply.onError(failure.asException());
  }

  private static StatusRuntimeException createFailure(Status status, String description) {
    return status.withDescription(description).asRuntimeException();
  }
}
