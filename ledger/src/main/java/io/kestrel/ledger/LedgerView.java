package io.kestrel.ledger;

import io.kestrel.protocol.crypto.SigningContext;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The governance, the banks and the sizes of a {@link Ledger} at one position. It is immutable, so
 * any thread may read it. Consecutive views share whatever has not changed.
 */
public final class LedgerView extends LedgerReader {
  private final SigningContext signing;
  private final Governance governance;
  private final BankView banks;
  private final Map<Integer, Integer> directoryItemCountsByBankId;
  private final ContactTable.Image contactTable;
  private final RegistryCounts registryCounts;
  private final long size;
  private final long membershipVersion;
  private final long moveCount;
  private final boolean hasExpiryBacklog;
  private final boolean lacksRecoveredPrefix;

  LedgerView(
      Ledger ledger,
      BankView banks,
      Map<Integer, Integer> directoryItemCountsByBankId,
      ContactTable.Image contactTable) {
    this.signing = ledger.getSigning();
    this.governance = ledger.getGovernance();
    this.banks = banks;
    this.contactTable = contactTable;
    this.directoryItemCountsByBankId = directoryItemCountsByBankId;
    this.registryCounts = ledger.getRegistryCounts();
    this.size = ledger.getSize();
    this.membershipVersion = ledger.getMembershipVersion();
    this.moveCount = ledger.getMoveCount();
    this.hasExpiryBacklog = ledger.hasExpiryBacklog();
    this.lacksRecoveredPrefix = ledger.lacksRecoveredPrefix();
  }

  @Override
  SigningContext getSigning() {
    return signing;
  }

  @Override
  Governance getGovernance() {
    return governance;
  }

  @Override
  RegistryCounts getRegistryCounts() {
    return registryCounts;
  }

  @Override
  int countDirectoryItems(int bankId) {
    return directoryItemCountsByBankId.getOrDefault(bankId, 0);
  }

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public long getMembershipVersion() {
    return membershipVersion;
  }

  @Override
  public @Nullable Bank findBank(int bankId) {
    return banks.findBank(bankId);
  }

  @Override
  public List<Bank> listBanks() {
    return banks.listBanks();
  }

  public ContactTable.Image getContactTable() {
    return contactTable;
  }

  @Override
  public long getMoveCount() {
    return moveCount;
  }

  @Override
  public boolean hasExpiryBacklog() {
    return hasExpiryBacklog;
  }

  /** See {@link Ledger#lacksRecoveredPrefix}. */
  public boolean lacksRecoveredPrefix() {
    return lacksRecoveredPrefix;
  }
}
