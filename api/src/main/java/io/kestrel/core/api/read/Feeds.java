package io.kestrel.core.api.read;

import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.session.ClientSession;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Pushes each executed transfer to the sessions that subscribe to its payer's or payee's bank. A
 * feed without entries costs nothing per cut or per tick.
 */
public final class Feeds {
  private static final int SCAN_BYTES = 1 << 20;

  private final class Subscription {
    final ClientSession session;
    final long callId;
    final int bankId;
    long newestPosition = Entry.NO_POSITION;

    Subscription(ClientSession session, long callId, int bankId) {
      this.session = session;
      this.callId = callId;
      this.bankId = bankId;
    }

    void pushEntry(long position) {
      if (position > newestPosition) {
        newestPosition = position;
        queueNewestEntry();
      }
    }

    /** A full queue drops the entry. The links show the gap, and the client reads what it lacks. */
    void queueNewestEntry() {
      if (session.feed.add(callId, newestPosition)) {
        overflowed.remove(this);
        session.feed.resume();
      } else {
        overflowed.add(this);
      }
    }
  }

  private final ExecutedState state;
  private final EntryStore store;
  private final StageQueries<ApiToExecution> execution;
  private final Map<Integer, List<Subscription>> subscriptionsByBank = new LinkedHashMap<>();
  private final Map<ClientSession, Map<Integer, Subscription>> subscriptionsBySession =
      new HashMap<>();

  /** The subscriptions whose newest entry found the session's queue full. */
  private final Set<Subscription> overflowed = new LinkedHashSet<>();

  /** The banks whose newest entry a subscription may not have been offered. */
  private final SequencedSet<Integer> unqueriedBankIds = new LinkedHashSet<>();

  private boolean isQueryInFlight;

  public Feeds(ExecutedState state, EntryStore store, StageQueries<ApiToExecution> execution) {
    this.state = state;
    this.store = store;
    this.execution = execution;
  }

  /** Starts a feed with its newest entry, replacing the session's earlier one for the same bank. */
  public void subscribe(ClientSession session, long callId, int bankId) {
    var _ = LedgerLookups.requireBank(state.getLedger(), bankId);
    unsubscribe(session, bankId);
    Subscription subscription = new Subscription(session, callId, bankId);
    subscriptionsByBank.computeIfAbsent(bankId, _ -> new ArrayList<>()).add(subscription);
    subscriptionsBySession
        .computeIfAbsent(session, _ -> new LinkedHashMap<>(2))
        .put(bankId, subscription);
    unqueriedBankIds.add(bankId);
    queryNewestPositions();
  }

  public void unsubscribe(ClientSession session, int bankId) {
    Map<Integer, Subscription> ofSession = subscriptionsBySession.get(session);
    Subscription subscription = ofSession == null ? null : ofSession.remove(bankId);
    if (ofSession == null || subscription == null) {
      return;
    }
    if (ofSession.isEmpty()) {
      subscriptionsBySession.remove(session);
    }
    subscriptionsByBank.computeIfPresent(
        bankId, (_, ofBank) -> ofBank.remove(subscription) && ofBank.isEmpty() ? null : ofBank);
    overflowed.remove(subscription);
  }

  /**
   * Ends the feeds that {@code session} may no longer read, since it is closed or a key is revoked.
   */
  public void endUnauthorizedFeeds(ClientSession session) {
    for (Subscription subscription :
        List.copyOf(subscriptionsBySession.getOrDefault(session, Map.of()).values())) {
      if (!session.getPermissions().mayReadBank(subscription.bankId)) {
        unsubscribe(session, subscription.bankId);
        session.outbox.sendFailure(
            subscription.callId,
            Failures.create(
                ErrorCode.KEY_REVOKED,
                "the key that read the feed of bankId=%d is revoked; use another key"
                    .formatted(subscription.bankId)));
      }
    }
  }

  /** Pushes the transfers from {@code firstPosition} to the end of the view. */
  public void pushEntries(long firstPosition) {
    long position = firstPosition;
    while (!subscriptionsByBank.isEmpty() && position < state.getSize()) {
      List<byte[]> entries =
          store.readEntries(new PositionRange(position, state.getSize()), SCAN_BYTES);
      if (entries.isEmpty()) {
        pushNewestEntries();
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

  /** Pushes each bank's newest entry, after entries that were not scanned. */
  public void pushNewestEntries() {
    unqueriedBankIds.addAll(subscriptionsByBank.keySet());
    queryNewestPositions();
  }

  public void onTick() {
    List.copyOf(overflowed).forEach(Subscription::queueNewestEntry);
  }

  /** One query serves all the banks that have subscribed since the previous one. */
  private void queryNewestPositions() {
    if (isQueryInFlight || unqueriedBankIds.isEmpty()) {
      return;
    }
    int[] bankIds = new int[Math.min(unqueriedBankIds.size(), StageQueries.MAX_COST / 2)];
    Arrays.setAll(bankIds, _ -> unqueriedBankIds.removeFirst());
    isQueryInFlight = true;
    var _ =
        execution.submitQuery(
            bankIds.length,
            target -> Arrays.stream(bankIds).mapToLong(target::getLastBankPosition).toArray(),
            reply -> {
              long[] positions = reply.get();
              for (int index = 0; index < bankIds.length; index++) {
                pushToBank(bankIds[index], positions[index]);
              }
              isQueryInFlight = false;
              queryNewestPositions();
            });
  }

  private void pushToBank(int bankId, long position) {
    for (Subscription subscription : subscriptionsByBank.getOrDefault(bankId, List.of())) {
      subscription.pushEntry(position);
    }
  }
}
