package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.Account;
import io.kestrel.protocol.api.ScanStatement;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Reads an account's entries oldest first. Links point backward, so each step follows them from the
 * next sample of the {@link BalanceIndex}.
 */
public record StatementScans(EntryStore store, BalanceIndexer indexer, ReadSteps steps) {
  public void scanStatement(Call call, Permissions permissions) {
    long accountId = call.getFrame().getScanStatement().getAccountId();
    steps.queryAccount(
        call, accountId, permissions, account -> scanAccount(call, permissions, account));
  }

  private void scanAccount(Call call, Permissions permissions, Account account) {
    ScanStatement read = call.getFrame().getScanStatement();
    long start = Call.requireNonNegative("first_position", read.getFirstPosition());
    long end =
        Math.min(
            Call.requireNonNegative("end_position", read.getEndPosition()),
            account.lastPosition() + 1);
    steps.replyWithPage(
        call,
        page -> {
          EntryRuns runs =
              new EntryRuns(store, permissions, read.getMaxCount(), /* mergesRanges= */ true);
          runs.collectEntries(
              () -> collectEntries(account, start, Math.min(end, page.getLedgerSize()), runs));
          runs.addToPage(page, call.getFrame().getCallId());
        });
  }

  private void collectEntries(Account account, long start, long end, EntryRuns runs) {
    long nextPosition = start;
    while (nextPosition < end && !runs.isFull()) {
      for (PositionedEntry entry : readUpToNextSample(account, nextPosition)) {
        if (entry.position() < end && !runs.isFull()) {
          runs.addEntry(entry.position(), entry.bytes());
        }
        nextPosition = entry.position() + 1;
      }
    }
  }

  /**
   * Returns at most a page of the oldest entries, and at least one, given that {@code start} is at
   * most the account's last position.
   */
  private List<PositionedEntry> readUpToNextSample(Account account, long start) {
    BalanceIndex.Sample sample = indexer.getIndex().findSample(account.number(), start);
    UndoBudget budget = new UndoBudget(store.getSize(), /* readsDisk= */ true);
    Deque<PositionedEntry> entries = new ArrayDeque<>();
    int sizeBytes = 0;
    long position = sample == null ? account.lastPosition() : sample.position();
    while (position >= start) {
      if (!budget.tryCountEntry(position)) {
        throw indexer.reportUnindexedRead(start);
      }
      byte[] bytes = ProofPage.readEntry(store, position);
      entries.addFirst(new PositionedEntry(position, bytes));
      sizeBytes += bytes.length;
      while (sizeBytes - entries.getLast().bytes().length >= ProofPage.MAX_PAGE_BYTES) {
        sizeBytes -= entries.removeLast().bytes().length;
      }
      position =
          ((TransferEntry) Entry.fromBytes(bytes))
              .getPreviousInStatement(position, account.number());
    }
    return List.copyOf(entries);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record PositionedEntry(long position, byte[] bytes) {}
}
