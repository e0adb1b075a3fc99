package io.kestrel.client.message;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.KestrelException;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.ReservationRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The items of a range of a bank's feed, and the reservations that they may end. Reads throw
 * CompletionException. One thread uses it at a time.
 */
final class InboxWindow implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_PASSED_ITEM_COUNT = 1024;
  private static final int MAX_RESERVATION_COUNT = 65_536;
  private static final int MAX_OPEN_READ_COUNT = 128;

  private final BankClient bank;
  private final NavigableMap<Long, InboxItem> itemsByPosition = new TreeMap<>();
  private final NavigableMap<Long, TransferReceipt> reservationsByPosition = new TreeMap<>();
  private @Nullable Feed feed;
  private long startPosition;
  private long endPosition;

  InboxWindow(BankClient bank) {
    this.bank = bank;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Returns the next items that the window has, after moving it to {@code position} if need be. */
  List<InboxItem> listItems(long position, int maxCount) {
    if (position < startPosition || position > endPosition) {
      close();
      itemsByPosition.clear();
      startPosition = position;
      endPosition = position;
    }
    NavigableMap<Long, InboxItem> passedItems = itemsByPosition.headMap(position, false);
    for (int count = passedItems.size(); count > MAX_PASSED_ITEM_COUNT; count--) {
      startPosition = requireNonNull(passedItems.pollFirstEntry()).getKey() + 1;
    }
    passedItems.replaceAll(
        (ignored, item) ->
            item.content() == null ? item : item.withState(InboxItem.MessageState.NONE));
    List<InboxItem> items =
        attachReservations(
            itemsByPosition.tailMap(position).values().stream().limit(maxCount).toList());
    updateItems(items);
    return items;
  }

  void updateItems(List<InboxItem> items) {
    items.forEach(item -> itemsByPosition.replace(item.getPosition(), item));
  }

  /** Reads the reservations that precede the window. */
  List<InboxItem> attachReservations(List<InboxItem> items) {
    List<InboxItem> results = new ArrayList<>();
    for (int start = 0; start < items.size(); start += MAX_OPEN_READ_COUNT) {
      items.subList(start, Math.min(items.size(), start + MAX_OPEN_READ_COUNT)).stream()
          .map(this::readReservation)
          .toList()
          .forEach(read -> results.add(read.join()));
    }
    return results;
  }

  private CompletableFuture<InboxItem> readReservation(InboxItem item) {
    ReservationRef reference =
        item.reservation() != null ? null : item.receipt().getTransfer().findReservation();
    return reference == null
        ? CompletableFuture.completedFuture(item)
        : bank.getReservation(reference.position(), bank.getRecoveryCount())
            .thenApply(item::withReservation);
  }

  /** Waits briefly for further entries. */
  void awaitEntries() {
    try {
      appendEntries(readFeed(openFeed -> openFeed.readNext(READ_TIMEOUT)));
    } catch (CompletionException exception) {
      if (!(exception.getCause() instanceof KestrelException cause)
          || cause.getCode() != ErrorCode.DEADLINE_EXCEEDED) {
        throw exception;
      }
    }
  }

  /** Returns the position at which the window has all of a current ledger's entries. */
  long readAvailableEntries() {
    Verified<List<TransferReceipt>> page = readFeed(Feed::readAcrossGaps);
    if (page.value().isEmpty() && page.freshness().isStale()) {
      throw new CompletionException(
          new KestrelException(
              Failures.create(
                  ErrorCode.BEHIND,
                  "the inbox has no more items in a ledger that may be stale; repeat the call")));
    }
    appendEntries(page.value());
    return page.value().isEmpty() ? endPosition : page.checkpoint().size();
  }

  private <T> T readFeed(Function<Feed, CompletableFuture<T>> read) {
    if (feed == null) {
      feed = bank.openFeed(endPosition, bank.getRecoveryCount());
    }
    try {
      return read.apply(feed).join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof KestrelException cause
          && cause.getCode() != ErrorCode.DEADLINE_EXCEEDED) {
        // The replicas may have ended the feed.
        close();
      }
      throw exception;
    }
  }

  private void appendEntries(List<TransferReceipt> receipts) {
    for (TransferReceipt receipt : receipts) {
      endPosition = receipt.getPosition() + 1;
      if (receipt.getResult() == ResultCode.RESERVED) {
        reservationsByPosition.put(receipt.getPosition(), receipt);
      }
      if (reservationsByPosition.size() > MAX_RESERVATION_COUNT) {
        reservationsByPosition.pollFirstEntry();
      }
      InboxItem item = InboxItem.findForEntry(receipt, bank.getBankId());
      if (item != null) {
        ReservationRef reference = receipt.getTransfer().findReservation();
        TransferReceipt reservation =
            reference == null ? null : reservationsByPosition.remove(reference.position());
        itemsByPosition.put(
            receipt.getPosition(), reservation == null ? item : item.withReservation(reservation));
      }
    }
  }

  @Override
  public void close() {
    if (feed != null) {
      feed.close();
      feed = null;
    }
  }
}
