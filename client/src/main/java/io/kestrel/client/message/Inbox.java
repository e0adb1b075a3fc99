package io.kestrel.client.message;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.Contacts;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.directory.EncryptionKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A bank's credits, reservations, final statuses and notices with their messages, in ledger order.
 * The verified feed decides which items exist, and the mailbox only supplies their content. Calls
 * block, and throw CompletionException with a {@link KestrelException} if the ledger cannot be
 * read. Thread-safe.
 */
public final class Inbox implements AutoCloseable {
  public static final int MAX_PAGE_COUNT = 1024;

  /** An item waits this long for its message, from the time of its entry. */
  public static final Duration MESSAGE_TIMEOUT = Duration.ofSeconds(3);

  /** Items wait this long for a mailbox that does not answer, so that its restart marks none. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(10);

  private static final long RETRY_INTERVAL_MILLIS = 20;
  private static final long NOTICE_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /**
   * The next items. Without any, the inbox had no more.
   *
   * @param nextPosition where to continue, with {@code recoveryCount}
   * @param warning describes a fault that may withhold messages, or is null
   */
  public record Page(
      List<InboxItem> items, long nextPosition, int recoveryCount, @Nullable String warning) {}

  private final BankClient bank;
  private final Messenger messenger;
  private final DecryptionKeys keys;
  private final NoticeRecorder notices;
  private final Lock lock = new ReentrantLock(true);

  // Guarded by lock.
  private final InboxWindow window;
  private final MessageMatcher matcher;
  private final NavigableMap<Long, Long> firstSeenMillisByEndPosition = new TreeMap<>();
  private @Nullable String mailboxFailure;
  private long firstFailureNanos;
  private long lastFailureNanos;

  /**
   * Opens the inbox of {@code bank}, whose connection must have no other feed of that bank.
   *
   * @param contentCheck compares a delivered item's content with its entry, on several threads
   */
  public Inbox(
      BankClient bank,
      Messenger messenger,
      DecryptionKeys keys,
      Predicate<InboxItem> contentCheck) {
    this.bank = bank;
    this.messenger = messenger;
    this.keys = keys;
    this.notices = new NoticeRecorder(bank, messenger, keys);
    this.window = new InboxWindow(bank);
    this.matcher = new MessageMatcher(bank, messenger, keys, contentCheck);
  }

  /** Opens an inbox that checks only that each sender has signed the message for its entry. */
  public Inbox(BankClient bank, Messenger messenger, DecryptionKeys keys) {
    this(bank, messenger, keys, item -> true);
  }

  /**
   * Returns up to {@code maxCount} items from {@code position} on, and waits up to {@code wait} for
   * the first entry.
   *
   * @param recoveryCount that of the page which gave {@code position}
   */
  public Page readPage(long position, int recoveryCount, int maxCount, Duration wait)
      throws InterruptedException {
    if (position < 0 || maxCount < 1 || maxCount > MAX_PAGE_COUNT) {
      throw new IllegalArgumentException(
          "position=%d maxCount=%d, expected at least 0, and 1 to %d"
              .formatted(position, maxCount, MAX_PAGE_COUNT));
    }
    if (position > 0) {
      bank.checkPosition(position - 1, recoveryCount).join();
    }
    long deadlineNanos = System.nanoTime() + wait.toNanos();
    long nextPosition = position;
    // The feed of a busy bank never ends, so the call ends at the ledger size that it has seen
    // first.
    long endPosition = Long.MAX_VALUE;
    boolean hasAwaitedNotices = false;
    while (true) {
      var unused = notices.startPoll(/* isForced= */ false);
      boolean isExpired = System.nanoTime() - deadlineNanos >= 0;
      Contacts contacts = messenger.getContacts().join();
      List<InboxItem> items;
      lock.lockInterruptibly();
      try {
        items = window.listItems(nextPosition, maxCount);
        if (!items.isEmpty()) {
          List<InboxItem> readyItems = selectReadyItems(resolveItems(contacts, items));
          if (!readyItems.isEmpty()) {
            return createPage(
                readyItems, readyItems.get(readyItems.size() - 1).getPosition() + 1, contacts);
          }
        } else {
          nextPosition = window.getEndPosition();
          if (nextPosition >= endPosition) {
            return createPage(items, nextPosition, contacts);
          }
          if (!isExpired) {
            window.awaitEntries();
          } else if (hasAwaitedNotices) {
            endPosition = Math.min(endPosition, window.readAvailableEntries());
          }
        }
      } finally {
        lock.unlock();
      }
      if (!items.isEmpty()) {
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      } else if (isExpired && !hasAwaitedNotices) {
        // A running poll may have listed the notices before this call.
        awaitPoll(
            notices
                .startPoll(/* isForced= */ false)
                .thenCompose(ignored -> notices.startPoll(/* isForced= */ true)));
        hasAwaitedNotices = true;
      }
    }
  }

  private Page createPage(List<InboxItem> items, long nextPosition, Contacts contacts) {
    return new Page(items, nextPosition, bank.getRecoveryCount(), findWarning(contacts));
  }

  private static void awaitPoll(CompletableFuture<?> poll) throws InterruptedException {
    try {
      poll.get(NOTICE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException exception) {
      // A later call gets the notices, and a failure becomes the page's warning.
    }
  }

  /** Reads one item again, with a message that has arrived since. Does not wait for that. */
  public Optional<InboxItem> findItem(long position, int recoveryCount)
      throws InterruptedException {
    bank.checkPosition(position, recoveryCount).join();
    InboxItem item =
        bank.getEntry(position).join().value() instanceof TransferReceipt receipt
                && receipt.getEntry().isInFeed(bank.getBankId())
            ? InboxItem.findForEntry(receipt, bank.getBankId())
            : null;
    if (item == null) {
      return Optional.empty();
    }
    Contacts contacts = messenger.getContacts().join();
    lock.lockInterruptibly();
    try {
      List<InboxItem> items = window.attachReservations(List.of(item));
      return Optional.of(
          matcher.matchMessages(contacts, items, matcher.fetchMessages(contacts, items)).get(0));
    } finally {
      lock.unlock();
    }
  }

  private List<InboxItem> resolveItems(Contacts contacts, List<InboxItem> items) {
    Map<MessageAddress, List<SealedMessage>> messages = Map.of();
    try {
      messages = matcher.fetchMessages(contacts, items);
      mailboxFailure = null;
    } catch (CompletionException exception) {
      long nowNanos = System.nanoTime();
      if (mailboxFailure == null || nowNanos - lastFailureNanos > 6 * OUTAGE_TIMEOUT.toNanos()) {
        firstFailureNanos = nowNanos;
      }
      lastFailureNanos = nowNanos;
      mailboxFailure = Failures.describeCause(exception);
    }
    List<InboxItem> results = matcher.matchMessages(contacts, items, messages);
    window.updateItems(results);
    return results;
  }

  /** Returns the items before the first that still waits for its message. */
  private List<InboxItem> selectReadyItems(List<InboxItem> items) {
    long nowMillis = System.currentTimeMillis();
    // An entry's time may be ahead of this machine's clock.
    firstSeenMillisByEndPosition.headMap(items.get(0).getPosition(), true).clear();
    firstSeenMillisByEndPosition.putIfAbsent(window.getEndPosition(), nowMillis);
    boolean awaitsMailbox =
        mailboxFailure != null && System.nanoTime() - firstFailureNanos < OUTAGE_TIMEOUT.toNanos();
    List<InboxItem> readyItems = new ArrayList<>();
    int sizeBytes = 0;
    for (InboxItem item : items) {
      byte[] content = item.content();
      long startMillis =
          Math.min(
              item.receipt().getEntry().origin().timestampMillis(),
              requireNonNull(firstSeenMillisByEndPosition.higherEntry(item.getPosition()))
                  .getValue());
      boolean isWaiting =
          content == null
              && item.messageState() != InboxItem.MessageState.NONE
              && (awaitsMailbox || nowMillis - startMillis < MESSAGE_TIMEOUT.toMillis());
      if (isWaiting || sizeBytes >= MAX_PAGE_BYTES) {
        break;
      }
      readyItems.add(item);
      sizeBytes += content == null ? 0 : content.length;
    }
    return readyItems;
  }

  private @Nullable String findWarning(Contacts contacts) {
    EncryptionKey key = contacts.findEncryptionKey(bank.getBankId()).orElse(null);
    if (key != null && !keys.containsKey(key)) {
      return "%s lacks the bank's encryption key number=%d; copy its file there"
          .formatted(keys.getDirectory(), key.number());
    }
    return mailboxFailure != null ? mailboxFailure : notices.findWarning();
  }

  @Override
  public void close() {
    lock.lock();
    try {
      window.close();
    } finally {
      lock.unlock();
    }
  }
}
