package io.kestrel.storage.balances;

import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.entry.BalanceChanges;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;

/** The changes that consecutive entries make, one per entry and statement. Not thread-safe. */
final class Postings implements EntrySink {
  static final int MAX_ENTRY_COUNT = 128;

  final long[] accountIds = new long[2 * MAX_ENTRY_COUNT];
  final long[] positions = new long[accountIds.length];
  final long[] balanceChanges = new long[accountIds.length];
  final long[] heldChanges = new long[accountIds.length];
  int count;
  private long position;

  /** Discards the postings, and expects the entry at {@code firstPosition} next. */
  Postings reset(long firstPosition) {
    count = 0;
    position = firstPosition;
    return this;
  }

  @Override
  public void append(byte[] buffer, int entryOffset, int length) {
    if (EntryLayout.getKind(buffer, entryOffset) == EntryKind.TRANSFER) {
      int offset = EntryLayout.getTransferOffset(buffer, entryOffset);
      int resultOffset = EntryLayout.getResultOffset(buffer, offset);
      BalanceChanges changes =
          BalanceChanges.compute(buffer, offset, EntryLayout.getResultAt(buffer, resultOffset));
      if (EntryLayout.isInPayerStatement(buffer, resultOffset)) {
        addPosting(changes.payerAccount(), changes);
      }
      if (EntryLayout.isInPayeeStatement(buffer, resultOffset)) {
        addPosting(changes.payeeAccount(), changes);
      }
    }
    position++;
  }

  private void addPosting(long accountId, BalanceChanges changes) {
    accountIds[count] = accountId;
    positions[count] = position;
    balanceChanges[count] = changes.getBalanceChange(accountId);
    heldChanges[count++] = changes.getHeldChange(accountId);
  }
}
