package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.session.ClientSession;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Pushes each executed transfer to the sessions that subscribe to its payer's or payee's bank. */
public final class Feeds {
  private static final int SCAN_BYTES = 1 << 20;

  private static final class Subscription {
    final ClientSession session;
    final long callId;
    long lastQueuedPosition = Entry.NO_POSITION;

    Subscription(ClientSession session, long callId) {
      this.session = session;
      this.callId = callId;
    }

    /** A full queue drops the entry. The links show the gap, and the client reads what it lacks. */
    void pushEntry(long position) {
      if (position > lastQueuedPosition && session.feed.add(callId, position)) {
        lastQueuedPosition = position;
        session.feed.resume();
      }
    }
  }

  private final Ledger ledger;
  private final EntryStore store;
  private final Map<Integer, List<Subscription>> subscriptionsByBank = new LinkedHashMap<>();

  /** No subscription awaits a scan of the entries below this position. */
  private long scanStartPosition;

  public Feeds(Ledger ledger, EntryStore store) {
    this.ledger = ledger;
    this.store = store;
  }

  /** Starts a feed, replacing the session's earlier one for the same bank. */
  public void subscribe(ClientSession session, long callId, int bankId) {
    var _ = LedgerLookups.requireBank(ledger, bankId);
    unsubscribe(session, bankId);
    Subscription subscription = new Subscription(session, callId);
    subscriptionsByBank.computeIfAbsent(bankId, _ -> new ArrayList<>()).add(subscription);
    subscription.pushEntry(ledger.getLastBankPosition(bankId));
    scanStartPosition = store.getSize();
  }

  public void unsubscribe(ClientSession session, int bankId) {
    List<Subscription> subscriptions = subscriptionsByBank.get(bankId);
    if (subscriptions != null) {
      subscriptions.removeIf(subscription -> subscription.session == session);
    }
  }

  /** Pushes the transfers of the batch that has just executed, and the expiries before them. */
  public void onEntriesExecuted() {
    long position = scanStartPosition;
    scanStartPosition = store.getSize();
    while (!subscriptionsByBank.isEmpty() && position < store.getSize()) {
      List<byte[]> entries =
          store.readEntries(new PositionRange(position, store.getSize()), SCAN_BYTES);
      if (entries.isEmpty()) {
        return;
      }
      for (byte[] entry : entries) {
        if (EntryLayout.getKind(entry) == EntryKind.TRANSFER) {
          int bankId = EntryLayout.getBankId(entry);
          if (EntryLayout.isInFeed(entry, bankId)) {
            pushToBank(bankId, position);
          }
          pushToBank(EntryLayout.getPayeeBankId(entry), position);
        }
        position++;
      }
    }
  }

  /**
   * Ends the feeds of closed sessions and revoked keys. Pushes each bank's newest entry where an
   * overflow or a snapshot skipped it.
   */
  public void updateSubscriptions() {
    subscriptionsByBank.forEach(
        (bankId, subscriptions) -> {
          subscriptions.removeIf(subscription -> endIfUnauthorized(subscription, bankId));
          pushToBank(bankId, ledger.getLastBankPosition(bankId));
        });
    subscriptionsByBank.values().removeIf(List::isEmpty);
    scanStartPosition = store.getSize();
  }

  private static boolean endIfUnauthorized(Subscription subscription, int bankId) {
    if (subscription.session.getPermissions().mayReadBank(bankId)) {
      return false;
    }
    subscription.session.outbox.sendFailure(
        subscription.callId,
        Failures.create(
            ErrorCode.KEY_REVOKED,
            "the key that read the feed of bankId=%d is revoked; use another key"
                .formatted(bankId)));
    return true;
  }

  private void pushToBank(int bankId, long position) {
    for (Subscription subscription : subscriptionsByBank.getOrDefault(bankId, List.of())) {
      subscription.pushEntry(position);
    }
  }
}
