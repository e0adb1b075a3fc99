package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.transfer.CurrencyCodes;
import java.util.List;

/** A change of banks, accounts or auditors, which the network's operators sign. */
public sealed interface RegistryOperation extends Operation
    permits ContactOperation,
        RegistryOperation.AdmitBank,
        RegistryOperation.SuspendBank,
        RegistryOperation.MoveBank,
        RegistryOperation.SetDirectoryEntry,
        RegistryOperation.ResumeBank,
        RegistryOperation.ResumeRecoveredBanks,
        RegistryOperation.LimitBank,
        RegistryOperation.AddBankKey,
        RegistryOperation.RevokeBankKey,
        RegistryOperation.OpenAccounts,
        RegistryOperation.SetCreditLimit,
        RegistryOperation.SetAccountState,
        RegistryOperation.AddAuditor,
        RegistryOperation.RemoveAuditor {

  @Override
  default boolean isAllowedIn(Scope scope) {
    return scope.equals(Scope.NETWORK);
  }

  /** Admits a bank, whose first key gets key ID 0. */
  record AdmitBank(int bankId, String name, int homeClusterId, PublicKey key)
      implements RegistryOperation {

    public AdmitBank {
      Arguments.requireNonNegative("bankId", bankId);
      Names.validateName("bank name", name);
      Arguments.requireClusterId("homeClusterId", homeClusterId);
    }

    static AdmitBank decodeFields(ByteReader reader) {
      return new AdmitBank(
          reader.readInt(),
          reader.readString(Names.MAX_NAME_BYTES),
          reader.readShort(),
          PublicKey.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.ADMIT_BANK;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).writeString(name).writeShort(homeClusterId);
      writer.write(key);
    }
  }

  /** Makes a bank's own transfers fail. It still receives transfers and reads. */
  record SuspendBank(int bankId) implements RegistryOperation {

    public SuspendBank {
      Arguments.requireNonNegative("bankId", bankId);
    }

    static SuspendBank decodeFields(ByteReader reader) {
      return new SuspendBank(reader.readInt());
    }

    @Override
    public OperationType getType() {
      return OperationType.SUSPEND_BANK;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId);
    }
  }

  /** Changes a migrated bank's home. Its requests for the earlier home no longer execute. */
  record MoveBank(int bankId, int homeClusterId) implements RegistryOperation {

    public MoveBank {
      Arguments.requireNonNegative("bankId", bankId);
      Arguments.requireClusterId("homeClusterId", homeClusterId);
    }

    static MoveBank decodeFields(ByteReader reader) {
      return new MoveBank(reader.readInt(), reader.readShort());
    }

    @Override
    public OperationType getType() {
      return OperationType.MOVE_BANK;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).writeShort(homeClusterId);
    }
  }

  /**
   * Replaces a bank's identifiers and settlement accounts in the directory. With none, it removes
   * the bank.
   */
  record SetDirectoryEntry(int bankId, List<AgentId> agents, List<Long> accounts)
      implements RegistryOperation {

    public SetDirectoryEntry {
      Arguments.requireNonNegative("bankId", bankId);
      agents = List.copyOf(agents);
      accounts = List.copyOf(accounts);
      accounts.forEach(account -> Arguments.requireNonNegative("account", account));
      if (agents.size() > DirectoryEntry.MAX_AGENT_COUNT
          || accounts.size() > DirectoryEntry.MAX_ACCOUNT_COUNT) {
        throw new IllegalArgumentException(
            "agentCount=%d accountCount=%d, expected at most %d and %d"
                .formatted(
                    agents.size(),
                    accounts.size(),
                    DirectoryEntry.MAX_AGENT_COUNT,
                    DirectoryEntry.MAX_ACCOUNT_COUNT));
      }
    }

    static SetDirectoryEntry decodeFields(ByteReader reader) {
      return new SetDirectoryEntry(
          reader.readInt(),
          reader.readList(DirectoryEntry.MAX_AGENT_COUNT, AgentId::decode),
          reader.readList(DirectoryEntry.MAX_ACCOUNT_COUNT, ByteReader::readLong));
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_DIRECTORY_ENTRY;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).writeList(agents).writeInt(accounts.size());
      accounts.forEach(writer::writeLong);
    }
  }

  /** Ends a suspension. */
  record ResumeBank(int bankId) implements RegistryOperation {

    public ResumeBank {
      Arguments.requireNonNegative("bankId", bankId);
    }

    static ResumeBank decodeFields(ByteReader reader) {
      return new ResumeBank(reader.readInt());
    }

    @Override
    public OperationType getType() {
      return OperationType.RESUME_BANK;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId);
    }
  }

  /** Ends the suspensions that a recovery has imposed, and no others. */
  record ResumeRecoveredBanks() implements RegistryOperation {
    @Override
    public OperationType getType() {
      return OperationType.RESUME_RECOVERED_BANKS;
    }

    @Override
    public void encodeFields(ByteWriter writer) {}
  }

  /** Caps what a bank pays in one currency, per transfer and per UTC day of chain time. */
  record LimitBank(int bankId, String currency, long maxTransferAmount, long maxDailyAmount)
      implements RegistryOperation {
    public static final long UNLIMITED = Long.MAX_VALUE;

    public LimitBank {
      Arguments.requireNonNegative("bankId", bankId);
      CurrencyCodes.validate(currency);
      Arguments.requireNonNegative("maxTransferAmount", maxTransferAmount);
      Arguments.requireNonNegative("maxDailyAmount", maxDailyAmount);
    }

    static LimitBank decodeFields(ByteReader reader) {
      return new LimitBank(
          reader.readInt(),
          reader.readString(CurrencyCodes.SIZE),
          reader.readLong(),
          reader.readLong());
    }

    @Override
    public OperationType getType() {
      return OperationType.LIMIT_BANK;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).writeString(currency).writeLong(maxTransferAmount);
      writer.writeLong(maxDailyAmount);
    }
  }

  /** Registers a key under the bank's next key ID. */
  record AddBankKey(int bankId, PublicKey key) implements RegistryOperation {

    public AddBankKey {
      Arguments.requireNonNegative("bankId", bankId);
    }

    static AddBankKey decodeFields(ByteReader reader) {
      return new AddBankKey(reader.readInt(), PublicKey.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.ADD_BANK_KEY;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).write(key);
    }
  }

  /** Revokes a key permanently. Its transfers fail from this position on. */
  record RevokeBankKey(int bankId, int keyId) implements RegistryOperation {

    public RevokeBankKey {
      Arguments.requireNonNegative("bankId", bankId);
      Arguments.requireNonNegative("keyId", keyId);
    }

    static RevokeBankKey decodeFields(ByteReader reader) {
      return new RevokeBankKey(reader.readInt(), reader.readInt());
    }

    @Override
    public OperationType getType() {
      return OperationType.REVOKE_BANK_KEY;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).writeInt(keyId);
    }
  }

  /**
   * Opens accounts with consecutive numbers. A balance may fall to {@code -creditLimit}, so an
   * account with a high limit issues the currency.
   */
  record OpenAccounts(
      int bankId, long firstAccount, int accountCount, String currency, long creditLimit)
      implements RegistryOperation {
    /** The most accounts that all operations of one command open together. */
    public static final int MAX_ACCOUNT_COUNT = 1 << 18;

    public OpenAccounts {
      Arguments.requireNonNegative("bankId", bankId);
      Arguments.requireInRange("accountCount", accountCount, 1, MAX_ACCOUNT_COUNT);
      Arguments.requireInRange(
          "firstAccount", firstAccount, 0, Long.MAX_VALUE - (accountCount - 1));
      CurrencyCodes.validate(currency);
      Arguments.requireNonNegative("creditLimit", creditLimit);
    }

    static OpenAccounts decodeFields(ByteReader reader) {
      return new OpenAccounts(
          reader.readInt(),
          reader.readLong(),
          reader.readInt(),
          reader.readString(CurrencyCodes.SIZE),
          reader.readLong());
    }

    @Override
    public OperationType getType() {
      return OperationType.OPEN_ACCOUNTS;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).writeLong(firstAccount).writeInt(accountCount);
      writer.writeString(currency).writeLong(creditLimit);
    }
  }

  /** Changes a credit limit, but not to below the account's debt. */
  record SetCreditLimit(long account, long creditLimit) implements RegistryOperation {

    public SetCreditLimit {
      Arguments.requireNonNegative("account", account);
      Arguments.requireNonNegative("creditLimit", creditLimit);
    }

    static SetCreditLimit decodeFields(ByteReader reader) {
      return new SetCreditLimit(reader.readLong(), reader.readLong());
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_CREDIT_LIMIT;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeLong(account).writeLong(creditLimit);
    }
  }

  /** Freezes, unfreezes or closes an account. */
  record SetAccountState(long account, AccountState state) implements RegistryOperation {
    public SetAccountState {
      Arguments.requireNonNegative("account", account);
    }

    static SetAccountState decodeFields(ByteReader reader) {
      return new SetAccountState(reader.readLong(), reader.readEnum(AccountState.values()));
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_ACCOUNT_STATE;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeLong(account).writeEnum(state);
    }
  }

  /** Lets {@code key} read every entry and balance. */
  record AddAuditor(PublicKey key) implements RegistryOperation {

    static AddAuditor decodeFields(ByteReader reader) {
      return new AddAuditor(PublicKey.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.ADD_AUDITOR;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(key);
    }
  }

  /** Withdraws an auditor's access. */
  record RemoveAuditor(PublicKey key) implements RegistryOperation {

    static RemoveAuditor decodeFields(ByteReader reader) {
      return new RemoveAuditor(PublicKey.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.REMOVE_AUDITOR;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(key);
    }
  }
}
