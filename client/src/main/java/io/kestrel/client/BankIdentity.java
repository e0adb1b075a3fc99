package io.kestrel.client;

import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.transfer.KeyPolicy;
import org.jspecify.annotations.Nullable;

/**
 * How the ledger identifies a bank's payments.
 *
 * @param migrationPosition the position before which the bank may have paid with an earlier
 *     release: 0 for a bank that started migrated, and {@link Entry#NO_POSITION} until it migrates
 * @param keyPolicy null until {@link BankClient#migrateBank} sets it, for good
 * @param rulesVersion that of the network; a bank can migrate from version 4 on
 */
public record BankIdentity(
    long migrationPosition, @Nullable KeyPolicy keyPolicy, int rulesVersion) {
  public boolean isMigrated() {
    return migrationPosition != Entry.NO_POSITION;
  }
}
