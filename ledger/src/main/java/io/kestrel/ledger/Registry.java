package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.CurrencyCodes;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** The state that transfers read and write: banks, accounts and limits; and the auditors' keys. */
final class Registry {
  static final int MAX_BANK_COUNT = 100_000;
  static final int MAX_ACCOUNT_COUNT = 1 << 24;
  static final int MAX_LIMIT_COUNT = 1 << 20;
  static final int MAX_AUDITOR_COUNT = 1024;

  /** The immutable content of a registry. */
  record Image(
      List<Bank> banks,
      TableImage bankRows,
      TableImage accountRows,
      TableImage limitRows,
      List<PublicKey> auditors)
      implements Encodable {
    static Image decode(ByteReader reader) {
      return new Image(
          reader.readList(MAX_BANK_COUNT, Bank::decode),
          TableImage.decode(reader, BankTable.COLUMN_COUNT),
          TableImage.decode(reader, AccountTable.COLUMN_COUNT),
          TableImage.decode(reader, LimitTable.COLUMN_COUNT),
          reader.readList(MAX_AUDITOR_COUNT, PublicKey::decode));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(banks).write(bankRows).write(accountRows).write(limitRows);
      writer.writeList(auditors);
    }
  }

  final BankTable banks = new BankTable();
  final AccountTable accounts = new AccountTable();
  final LimitTable limits = new LimitTable();
  final NavigableSet<PublicKey> auditors = new TreeSet<>();

  Account getAccount(int row) {
    return new Account(
        accounts.rows.getValue(row, RowTable.KEY),
        banks.getBank(accounts.getBankRow(row)).bankId(),
        CurrencyCodes.format(accounts.getCurrencyCode(row)),
        accounts.getBalance(row),
        accounts.getCreditLimit(row),
        accounts.getLastPosition(row));
  }

  Image capture() {
    return new Image(
        banks.listBanks(),
        banks.rows.capture(),
        accounts.rows.capture(),
        limits.rows.capture(),
        List.copyOf(auditors));
  }

  /** Lets writes reuse the pages of this registry's own {@code image}, which nobody reads again. */
  void release(Image image) {
    applyToTables(image, RowTable::release);
  }

  /** Undoes the changes since this registry's own {@code image}. */
  void rollBack(Image image) {
    adoptImage(image, RowTable::rollBack);
  }

  void restore(Image image) {
    adoptImage(image, RowTable::restore);
  }

  private void adoptImage(Image image, BiConsumer<RowTable, TableImage> resetTable) {
    applyToTables(image, resetTable);
    banks.replaceBanks(image.banks());
    auditors.clear();
    auditors.addAll(image.auditors());
  }

  private void applyToTables(Image image, BiConsumer<RowTable, TableImage> action) {
    action.accept(banks.rows, image.bankRows());
    action.accept(accounts.rows, image.accountRows());
    action.accept(limits.rows, image.limitRows());
  }
}
