package io.kestrel.client.internal.read;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.protocol.entry.BalanceChanges;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Builds an {@link AccountStatement} by following an account's links backward from a point at which
 * its balance is certain, and undoing each entry on the way. Neither end of a statement divides a
 * group.
 */
public final class StatementWalk {
  private final LedgerReads reads;
  private final CallContext callContext;
  private final long accountId;
  private final String currency;
  private final int maxCount;
  private final PageSizer pageSizer = new PageSizer();

  /** Newest first. */
  private final List<TransferReceipt> entries = new ArrayList<>();

  /** The next entry to undo, and the balance just after it. */
  private long position;

  private long balance;
  private long heldAmount;
  private long endPosition;
  private long closingBalance;
  private long closingHeldAmount;
  private long entryBytes;

  /** Where the last undone entry took effect. An entry above that is a leg of the same group. */
  private long undonePosition = Long.MAX_VALUE;

  /** Prepares a walk from the end of {@code start}, an empty statement, to {@code endPosition}. */
  public StatementWalk(
      LedgerReads reads,
      CallContext callContext,
      AccountStatement start,
      long endPosition,
      int maxCount) {
    this.reads = reads;
    this.callContext = callContext;
    this.accountId = start.accountId();
    this.currency = start.currency();
    this.endPosition = endPosition;
    this.maxCount = maxCount;
    this.position = start.previousPosition();
    this.balance = start.openingBalance();
    this.closingBalance = balance;
    this.heldAmount = start.openingHeldAmount();
    this.closingHeldAmount = heldAmount;
  }

  /** Returns the empty statement that ends where {@code balance} was certified. */
  public static AccountStatement createStart(BalanceStatement balance) {
    return new AccountStatement(
        balance.accountId(),
        balance.currency(),
        balance.lastPosition(),
        balance.ledgerSize(),
        balance.balance(),
        balance.balance(),
        List.of(),
        balance.heldAmount(),
        balance.heldAmount());
  }

  /** Walks to the end, under {@code checkpoint}, which covers the start. */
  public CompletableFuture<Verified<AccountStatement>> readStatement(
      Scheduler scheduler, Checkpoint checkpoint) {
    if (isComplete()) {
      return CompletableFuture.completedFuture(new Verified<>(createStatement(), checkpoint));
    }
    return callContext.repeatUntilPresent(scheduler, 0, () -> readPage(scheduler, checkpoint));
  }

  private CompletableFuture<Optional<Verified<AccountStatement>>> readPage(
      Scheduler scheduler, Checkpoint checkpoint) {
    EntryList.Account list = new EntryList.Account(accountId);
    int remainingCount =
        position >= endPosition
            ? Integer.MAX_VALUE
            : (int) Math.max(maxCount - entries.size(), position - undonePosition);
    return pageSizer
        .readPage(
            scheduler,
            pageSize ->
                reads.readLinkedPage(
                    callContext, checkpoint, list, position, Math.min(pageSize, remainingCount)))
        .thenApply(
            page -> {
              int previousCount = entries.size();
              for (EntryReceipt entry : page.value().entries()) {
                if (!isComplete()) {
                  undoEntry((TransferReceipt) entry);
                }
              }
              RangeReceipt.detachSparseEntries(entries.subList(previousCount, entries.size()));
              return isComplete()
                  ? Optional.of(new Verified<>(createStatement(), checkpoint))
                  : Optional.empty();
            });
  }

  private void undoEntry(TransferReceipt receipt) {
    TransferEntry entry = receipt.getEntry();
    long effectivePosition = entry.getEffectivePosition(position);
    if (position >= endPosition && effectivePosition < endPosition) {
      endPosition = position + 1;
      if (isComplete()) {
        return;
      }
    }
    BalanceChanges changes = BalanceChanges.compute(receipt.getEntryBytes());
    balance -= changes.getBalanceChange(accountId);
    heldAmount -= changes.getHeldChange(accountId);
    if (position < endPosition) {
      entries.add(receipt);
      entryBytes += receipt.getEntryBytes().length;
    } else {
      closingBalance = balance;
      closingHeldAmount = heldAmount;
    }
    undonePosition = effectivePosition;
    position = entry.getPreviousInStatement(position, accountId);
  }

  private boolean isComplete() {
    return position == Entry.NO_POSITION
        || (position < Math.min(endPosition, undonePosition)
            && (entries.size() >= maxCount
                || entryBytes >= AccountStatement.computeMaxPageBytes(maxCount)));
  }

  private AccountStatement createStatement() {
    List<TransferReceipt> oldestFirst = new ArrayList<>(entries);
    Collections.reverse(oldestFirst);
    return new AccountStatement(
        accountId,
        currency,
        position,
        endPosition,
        balance,
        closingBalance,
        oldestFirst,
        heldAmount,
        closingHeldAmount);
  }
}
