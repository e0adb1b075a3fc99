package io.kestrel.ledger;

import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.WithdrawCommand;

/**
 * Estimates the heap that the ledger state takes. From rules version 5 the estimates decide which
 * commands execute, so they can change only with a rules version.
 */
public final class StateSize {
  /** An account, a cap or an open reservation, with its share of the index. */
  private static final long ROW_BYTES = 60;

  private static final long BANK_BYTES = 200;
  private static final long KEY_BYTES = 150;
  private static final long HASH_BYTES = 56;
  private static final long DIRECTORY_ITEM_BYTES = 200;

  /** A command this small always fits, so that a full ledger can still replace a key. */
  private static final int MAX_SMALL_GROWTH_BYTES = 512;

  private final LedgerReader ledger;

  public StateSize(LedgerReader ledger) {
    this.ledger = ledger;
  }

  public long estimateBytes() {
    RegistryCounts counts = ledger.getRegistryCounts();
    return counts.rowCount() * ROW_BYTES
        + counts.bankCount() * BANK_BYTES
        + counts.keyCount() * KEY_BYTES
        + ledger.countWithdrawnHashes() * HASH_BYTES
        + counts.directoryItemCount() * DIRECTORY_ITEM_BYTES;
  }

  /** Returns what {@code command} would add, or 0 if that is small. It need not be valid. */
  public long estimateGrowthBytes(Command command) {
    long growthBytes = 0;
    for (Operation operation : command.operations()) {
      growthBytes +=
          switch (operation) {
            case RegistryOperation.OpenAccounts open -> open.accountCount() * ROW_BYTES;
            case RegistryOperation.LimitBank _ -> ROW_BYTES;
            case RegistryOperation.AdmitBank _ -> BANK_BYTES + KEY_BYTES;
            case RegistryOperation.AddBankKey _ -> KEY_BYTES;
            case RegistryOperation.SetDirectoryEntry entry ->
                countAddedItems(entry) * DIRECTORY_ITEM_BYTES;
            case WithdrawCommand _ -> HASH_BYTES;
            default -> 0;
          };
    }
    return growthBytes > MAX_SMALL_GROWTH_BYTES ? growthBytes : 0;
  }

  /** Returns whether {@code command} would now take the state beyond {@code maxStateBytes}. */
  public boolean exceedsLimit(Command command, long maxStateBytes) {
    long growthBytes = estimateGrowthBytes(command);
    return growthBytes > 0 && estimateBytes() + growthBytes > maxStateBytes;
  }

  private int countAddedItems(RegistryOperation.SetDirectoryEntry entry) {
    int itemCount = entry.agents().size() + entry.accounts().size();
    return Math.max(0, itemCount - ledger.countDirectoryItems(entry.bankId()));
  }
}
