package io.kestrel.ledger;

import static io.kestrel.ledger.CommandRejection.requireCapacity;
import static io.kestrel.ledger.CommandRejection.requireValidKey;

import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.ContactOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.CurrencyCodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies the registry operations of one command. */
final class RegistryRules {
  private final SignatureScheme scheme;
  private final Registry registry;
  private final Governance governance;
  private final ContactRules contactRules;
  private final long position;
  private long openedAccountCount;

  RegistryRules(SigningContext signing, Registry registry, Governance governance, long position) {
    this.scheme = signing.scheme();
    this.registry = registry;
    this.governance = governance;
    this.position = position;
    this.contactRules = new ContactRules(signing, registry.contacts, governance, this::requireBank);
  }

  void applyOperation(RegistryOperation operation) {
    switch (operation) {
      case RegistryOperation.AdmitBank admit -> admitBank(admit);
      case RegistryOperation.SuspendBank(int bankId) ->
          registry.banks.putBank(requireBank(bankId).withSuspension(Suspension.BY_OPERATORS));
      case RegistryOperation.ResumeBank(int bankId) ->
          registry.banks.putBank(requireBank(bankId).withSuspension(Suspension.NONE));
      case RegistryOperation.ResumeRecoveredBanks _ ->
          registry.banks.replaceSuspensions(Suspension.BY_RECOVERY, Suspension.NONE);
      case RegistryOperation.MoveBank(int bankId, int clusterId) ->
          moveBank(requireBank(bankId), clusterId);
      case RegistryOperation.SetDirectoryEntry entry -> setDirectoryEntry(entry);
      case ContactOperation contactOperation -> contactRules.applyOperation(contactOperation);
      case RegistryOperation.LimitBank limit -> limitBank(limit);
      case RegistryOperation.AddBankKey(int bankId, PublicKey key) ->
          addBankKey(requireBank(bankId), key);
      case RegistryOperation.RevokeBankKey(int bankId, int keyId) ->
          revokeBankKey(requireBank(bankId), keyId);
      case RegistryOperation.OpenAccounts open -> openAccounts(open);
      case RegistryOperation.SetCreditLimit(long account, long creditLimit) ->
          setCreditLimit(account, creditLimit);
      case RegistryOperation.SetAccountState(long account, AccountState state) ->
          setAccountState(account, state);
      case RegistryOperation.AddAuditor(PublicKey key) -> addAuditor(key);
      case RegistryOperation.RemoveAuditor(PublicKey key) -> removeAuditor(key);
    }
  }

  private void admitBank(RegistryOperation.AdmitBank admit) {
    Bank existing = registry.banks.findBank(admit.bankId());
    if (existing != null) {
      throw new CommandRejection(
          ResultCode.BANK_EXISTS,
          "bankId=%d belongs to %s; choose another ID",
          admit.bankId(),
          existing.name());
    }
    requireCapacity("bankCount", registry.banks.rows.getRowCount() + 1L, Registry.MAX_BANK_COUNT);
    governance.requireCluster(admit.homeClusterId()).requireStatus(ClusterStatus.ACTIVE);
    Bank bank =
        new Bank(
            admit.bankId(),
            admit.name(),
            admit.homeClusterId(),
            0,
            Entry.NO_POSITION,
            Suspension.NONE,
            List.of(),
            governance.getRules().hasPaymentIdentity() ? position : Entry.NO_POSITION,
            null,
            Entry.NO_POSITION);
    addBankKey(bank, admit.key());
  }

  /** Only a migrated bank's requests name a home generation. */
  private void moveBank(Bank bank, int clusterId) {
    governance.requireCluster(clusterId).requireStatus(ClusterStatus.ACTIVE);
    if (!bank.isMigrated()) {
      throw new CommandRejection(
          ResultCode.BANK_NOT_MIGRATED,
          "bankId=%d has not migrated; have it run 'kestrel bank migrate' first",
          bank.bankId());
    }
    if (clusterId != bank.homeClusterId()) {
      registry.banks.putBank(bank.withHome(clusterId, bank.homeGeneration() + 1, position));
    }
  }

  private void setDirectoryEntry(RegistryOperation.SetDirectoryEntry operation) {
    Bank bank = requireBank(operation.bankId());
    Map<String, DirectoryEntry.SettlementAccount> accountsByCurrency = new TreeMap<>();
    for (long number : operation.accounts()) {
      Account account = registry.getAccount(requireAccount(number));
      if (account.bankId() != bank.bankId()
          || accountsByCurrency.put(
                  account.currency(),
                  new DirectoryEntry.SettlementAccount(account.currency(), number))
              != null) {
        throw new CommandRejection(
            ResultCode.INVALID_SETTLEMENT_ACCOUNT,
            "account=%d has bankId=%d currency=%s, expected bankId=%d and one account per currency",
            number,
            account.bankId(),
            account.currency(),
            bank.bankId());
      }
    }
    registry.directory.replaceEntry(
        new DirectoryEntry(
            bank.bankId(),
            bank.name(),
            operation.agents().stream().distinct().toList(),
            List.copyOf(accountsByCurrency.values())),
        position);
  }

  private void limitBank(RegistryOperation.LimitBank limit) {
    int bankId = requireBank(limit.bankId()).bankId();
    int currencyCode = CurrencyCodes.parse(limit.currency());
    registry.limits.setLimits(
        bankId, currencyCode, limit.maxTransferAmount(), limit.maxDailyAmount());
    requireCapacity("limitCount", registry.limits.rows.getRowCount(), Registry.MAX_LIMIT_COUNT);
  }

  private void addBankKey(Bank bank, PublicKey key) {
    requireUnusedKey(key);
    List<BankKey> keys = new ArrayList<>(bank.keys());
    keys.add(new BankKey(key, false));
    requireCapacity("the bank's keyCount", keys.size(), Bank.MAX_KEY_COUNT);
    registry.banks.putBank(bank.withKeys(keys));
  }

  private void revokeBankKey(Bank bank, int keyId) {
    PublicKey key = bank.findKey(keyId);
    if (key == null) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_KEY,
          "keyId=%d, expected 0 to %d for bankId=%d",
          keyId,
          bank.keys().size() - 1,
          bank.bankId());
    }
    List<BankKey> keys = new ArrayList<>(bank.keys());
    keys.set(keyId, new BankKey(key, true));
    registry.banks.putBank(bank.withKeys(keys));
  }

  private void openAccounts(RegistryOperation.OpenAccounts open) {
    int bankRow = registry.banks.rows.findRow(requireBank(open.bankId()).bankId());
    AccountTable accounts = registry.accounts;
    openedAccountCount += open.accountCount();
    requireCapacity(
        "the command's accountCount",
        openedAccountCount,
        RegistryOperation.OpenAccounts.MAX_ACCOUNT_COUNT);
    requireCapacity(
        "accountCount",
        (long) accounts.rows.getRowCount() + open.accountCount(),
        Registry.MAX_ACCOUNT_COUNT);
    int currencyCode = CurrencyCodes.parse(open.currency());
    for (int index = 0; index < open.accountCount(); index++) {
      long account = open.firstAccount() + index;
      if (accounts.rows.findRow(account) != RowTable.NO_ROW) {
        throw new CommandRejection(
            ResultCode.ACCOUNT_EXISTS, "account=%d exists; choose other numbers", account);
      }
      accounts.addAccount(account, bankRow, currencyCode, open.creditLimit());
    }
  }

  /** Returns the row of an account that exists and is not closed. */
  private int requireAccount(long account) {
    int row = registry.accounts.rows.findRow(account);
    if (row == RowTable.NO_ROW) {
      throw new CommandRejection(ResultCode.UNKNOWN_ACCOUNT, "account=%d does not exist", account);
    }
    if (registry.accounts.getState(row) == AccountState.CLOSED) {
      throw new CommandRejection(
          ResultCode.ACCOUNT_CLOSED, "account=%d is closed; open another one", account);
    }
    return row;
  }

  private void setAccountState(long account, AccountState state) {
    int row = requireAccount(account);
    AccountTable accounts = registry.accounts;
    if (state == AccountState.CLOSED && (accounts.getBalance(row) != 0 || accounts.hasHolds(row))) {
      throw new CommandRejection(
          ResultCode.ACCOUNT_NOT_EMPTY,
          "account=%d has a balance or an open reservation; have its bank clear it first",
          account);
    }
    accounts.setState(row, state);
  }

  private void setCreditLimit(long account, long creditLimit) {
    int row = requireAccount(account);
    if (registry.accounts.getBalance(row) < registry.accounts.getHeldAmount(row) - creditLimit) {
      // Operators may not read balances, so the detail omits it.
      throw new CommandRejection(
          ResultCode.CREDIT_LIMIT_BELOW_DEBT,
          "creditLimit=%d is below the debt of account=%d; to stop its payments, suspend the bank",
          creditLimit,
          account);
    }
    registry.accounts.setCreditLimit(row, creditLimit);
  }

  private void addAuditor(PublicKey key) {
    requireUnusedKey(key);
    requireCapacity("auditorCount", registry.auditors.size() + 1L, Registry.MAX_AUDITOR_COUNT);
    registry.auditors.add(key);
  }

  private void removeAuditor(PublicKey key) {
    if (!registry.auditors.remove(key)) {
      throw new CommandRejection(ResultCode.UNKNOWN_AUDITOR, "key=%s is not an auditor's", key);
    }
  }

  private Bank requireBank(int bankId) {
    Bank bank = registry.banks.findBank(bankId);
    if (bank == null) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_BANK, "bankId=%d does not exist; admit the bank first", bankId);
    }
    return bank;
  }

  private void requireUnusedKey(PublicKey key) {
    requireValidKey(scheme, key);
    if (registry.banks.containsKey(key) || registry.auditors.contains(key)) {
      throw new CommandRejection(
          ResultCode.KEY_IN_USE,
          "key=%s is registered for a bank or an auditor; generate a new key",
          key);
    }
  }
}
