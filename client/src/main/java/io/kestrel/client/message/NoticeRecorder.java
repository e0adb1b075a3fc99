package io.kestrel.client.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.BankClient;
import io.kestrel.client.Contacts;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.mailbox.MailboxConnection;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives each notice a position in its recipient's feed, by recording a cancellation of the notice's
 * key. The ledger records a key once, so a replayed notice adds no item, and all of the bank's
 * processes see the same order. Thread-safe.
 */
final class NoticeRecorder {
  private static final String REFERENCE_PREFIX = "notice_from=";
  private static final Pattern REFERENCE = Pattern.compile(REFERENCE_PREFIX + "([0-9]{1,10})");
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long UNREADABLE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final BankClient bank;
  private final Messenger messenger;
  private final DecryptionKeys keys;

  /** The unreadable notices stay listed, in case their key is added. Later polls skip them. */
  private volatile int skipCount;

  private volatile @Nullable String failureMessage;

  // Guarded by this.
  private CompletableFuture<?> poll = CompletableFuture.completedFuture(null);
  private long pollStartNanos = System.nanoTime() - POLL_INTERVAL_NANOS;
  private long retryNanos = System.nanoTime();

  NoticeRecorder(BankClient bank, Messenger messenger, DecryptionKeys keys) {
    this.bank = bank.withConfirmedNew();
    this.messenger = messenger;
    this.keys = keys;
  }

  /** Returns the sender of the notice that {@code entry} records, or -1. */
  static int findSenderBankId(TransferEntry entry) {
    if (entry.transfer().getKind() != TransferKind.CANCELLATION
        || entry.findDuplicateKey() != null) {
      return -1;
    }
    Matcher matcher = REFERENCE.matcher(new String(entry.transfer().reference(), UTF_8));
    return matcher.matches() ? (int) Long.parseLong(matcher.group(1)) : -1;
  }

  /** Describes the notices that are not recorded, or returns null. */
  @Nullable String findWarning() {
    int count = skipCount;
    return failureMessage != null || count == 0
        ? failureMessage
        : "%d notices are unreadable: they are altered, or %s lacks their key"
            .formatted(count, keys.getDirectory());
  }

  /**
   * Starts a poll unless one is running, or has just run and {@code isForced} is false. It never
   * fails.
   */
  synchronized CompletableFuture<?> startPoll(boolean isForced) {
    long nowNanos = System.nanoTime();
    if (poll.isDone() && (isForced || nowNanos - pollStartNanos >= POLL_INTERVAL_NANOS)) {
      pollStartNanos = nowNanos;
      boolean retriesUnreadable = nowNanos - retryNanos >= 0;
      retryNanos = retriesUnreadable ? nowNanos + UNREADABLE_RETRY_NANOS : retryNanos;
      poll =
          messenger
              .getContacts()
              .thenCompose(contacts -> recordPages(contacts, retriesUnreadable ? 0 : skipCount))
              .handle(
                  (ignored, failure) -> {
                    failureMessage =
                        failure == null
                            ? null
                            : "notices are delayed: " + Failures.describeCause(failure);
                    return true;
                  });
    }
    return poll;
  }

  private CompletableFuture<Void> recordPages(Contacts contacts, int firstIndex) {
    if (contacts.findMailbox(bank.getBankId()).isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    MailboxConnection mailbox = messenger.getHomeConnection(contacts);
    return mailbox
        .listNotices(firstIndex)
        .thenCompose(
            page -> {
              List<SealedMessage> notices =
                  page.getMessagesList().stream()
                      .limit(MailboxConnection.MAX_ADDRESS_COUNT)
                      .toList();
              List<MessageAddress> addresses =
                  notices.stream()
                      .filter(notice -> isAuthentic(contacts, notice))
                      .map(SealedMessage::getAddress)
                      .toList();
              skipCount = firstIndex + notices.size() - addresses.size();
              // The next poll takes a further page, so a lying mailbox cannot prolong this one.
              return addresses.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.allOf(
                          addresses.stream()
                              .distinct()
                              .map(this::recordNotice)
                              .toArray(CompletableFuture<?>[]::new))
                      .thenCompose(ignored -> mailbox.acknowledgeNotices(addresses))
                      .thenAccept(reply -> {});
            });
  }

  /** The key must be the content's hash, or a sender could cancel any ID of this bank. */
  private boolean isAuthentic(Contacts contacts, SealedMessage notice) {
    Envelopes.OpenedMessage message =
        Envelopes.openMessage(bank.getSigner(), keys, contacts, notice);
    return message != null
        && MessageKeys.getKey(notice.getAddress())
            .equals(
                MessageKeys.deriveForNotice(
                    notice.getAddress().getSenderBankId(), bank.getBankId(), message.content()));
  }

  private CompletableFuture<Void> recordNotice(MessageAddress address) {
    byte[] reference = (REFERENCE_PREFIX + address.getSenderBankId()).getBytes(UTF_8);
    return bank.submit(
            new Transfer(MessageKeys.getKey(address), 0, 0, 0, Transfer.NO_CURRENCY, reference)
                .withAction(Action.CANCELLATION)
                .withDerivedId(true))
        .thenAccept(
            outcome -> {
              if (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown) {
                throw new KestrelException(
                    Failures.create(
                        ErrorCode.DEADLINE_EXCEEDED, "a notice's entry ended as " + outcome));
              }
            });
  }
}
