package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.CurrencyCodes;
import java.util.List;
import java.util.Map;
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
      List<PublicKey> auditors,
      TableImage holdRows,
      TableImage reservationRows,
      TableImage reservationCountRows,
      DirectoryTable.Image directory,
      ContactTable.Image contacts) {
    static Image decode(ByteReader reader, int formatVersion) {
      List<Bank> banks =
          reader.readList(MAX_BANK_COUNT, source -> Bank.decode(source, formatVersion));
      TableImage bankRows = TableImage.decode(reader, BankTable.COLUMN_COUNT);
      TableImage accountRows = TableImage.decode(reader, AccountTable.COLUMN_COUNT);
      TableImage limitRows = TableImage.decode(reader, LimitTable.COLUMN_COUNT);
      List<PublicKey> auditors = reader.readList(MAX_AUDITOR_COUNT, PublicKey::decode);
      SnapshotSections sections =
          formatVersion >= 3 ? new SnapshotSections(reader) : SnapshotSections.createEmpty();
      Image image =
          new Image(
              banks,
              bankRows,
              accountRows,
              limitRows,
              auditors,
              sections.readTable(SnapshotSections.HOLDS, AccountTable.HOLD_COLUMN_COUNT),
              sections.readTable(SnapshotSections.RESERVATIONS, ReservationTable.COLUMN_COUNT),
              sections.readTable(
                  SnapshotSections.RESERVATION_COUNTS, ReservationTable.BANK_COLUMN_COUNT),
              sections.readSection(
                  SnapshotSections.DIRECTORY,
                  DirectoryTable.Image::decode,
                  DirectoryTable.Image.EMPTY),
              sections.readSection(
                  SnapshotSections.CONTACTS, ContactTable.Image::decode, ContactTable.Image.EMPTY));
      sections.expectEnd();
      return image;
    }

    void encode(ByteWriter writer, int formatVersion) {
      writer.writeInt(banks.size());
      banks.forEach(bank -> bank.encode(writer, formatVersion));
      writer.write(bankRows).write(accountRows).write(limitRows).writeList(auditors);
      if (formatVersion >= 3) {
        SnapshotSections.writeTable(writer, SnapshotSections.HOLDS, holdRows);
        SnapshotSections.writeTable(writer, SnapshotSections.RESERVATIONS, reservationRows);
        SnapshotSections.writeTable(
            writer, SnapshotSections.RESERVATION_COUNTS, reservationCountRows);
        if (directory.revision() > 0) {
          writer.writeByte(SnapshotSections.DIRECTORY).write(directory);
        }
        if (!contacts.isEmpty()) {
          writer.writeByte(SnapshotSections.CONTACTS).write(contacts);
        }
        SnapshotSections.writeEnd(writer);
      }
    }
  }

  final BankTable banks = new BankTable();
  final AccountTable accounts = new AccountTable();
  final DirectoryTable directory = new DirectoryTable();
  final ContactTable contacts = new ContactTable();
  final LimitTable limits = new LimitTable();
  final ReservationTable reservations = new ReservationTable(banks, accounts);
  final NavigableSet<PublicKey> auditors = new TreeSet<>();

  Account getAccount(int row) {
    return new Account(
        accounts.rows.getValue(row, RowTable.KEY),
        banks.getBank(accounts.getBankRow(row)).bankId(),
        CurrencyCodes.format(accounts.getCurrencyCode(row)),
        accounts.getBalance(row),
        accounts.getCreditLimit(row),
        accounts.getLastPosition(row),
        accounts.getHeldAmount(row),
        accounts.getState(row));
  }

  /**
   * Corrects the days of the daily totals of each bank that has moved at or after {@code
   * firstPosition}.
   */
  void correctLimitDays(Rules rules, long firstPosition, long timestampMillis) {
    correctReservationDays(
        rules,
        limits.correctDays(
            bankId -> banks.getBank(banks.rows.findRow(bankId)).movedPosition() >= firstPosition,
            timestampMillis));
  }

  /** Does the same for the total in {@code limitRow}. */
  void correctLimitDay(Rules rules, int limitRow, long timestampMillis) {
    long previousDay = limits.correctDay(limitRow, timestampMillis);
    if (previousDay != LimitTable.NO_DAY) {
      correctReservationDays(rules, Map.of(limitRow, previousDay));
    }
  }

  private void correctReservationDays(Rules rules, Map<Integer, Long> previousDaysByRow) {
    if (rules.correctsReservationDays()) {
      reservations.correctLimitDays(limits, previousDaysByRow);
    }
  }

  RegistryCounts countRows() {
    int reservationCount = reservations.rows.getRowCount();
    return new RegistryCounts(
        (long) accounts.rows.getRowCount()
            + limits.rows.getRowCount()
            + reservationCount
            + accounts.holds.getRowCount(),
        reservationCount,
        banks.rows.getRowCount(),
        banks.getKeyCount(),
        directory.getItemCount());
  }

  Image capture() {
    return new Image(
        banks.listBanks(),
        banks.rows.capture(),
        accounts.rows.capture(),
        limits.rows.capture(),
        List.copyOf(auditors),
        accounts.holds.capture(),
        reservations.rows.capture(),
        reservations.bankCounts.capture(),
        directory.capture(),
        contacts.capture());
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
    reservations.discardDelta();
  }

  private void adoptImage(Image image, BiConsumer<RowTable, TableImage> resetTable) {
    applyToTables(image, resetTable);
    banks.replaceBanks(image.banks());
    directory.restore(image.directory());
    contacts.restore(image.contacts());
    auditors.clear();
    auditors.addAll(image.auditors());
  }

  private void applyToTables(Image image, BiConsumer<RowTable, TableImage> action) {
    action.accept(banks.rows, image.bankRows());
    action.accept(accounts.rows, image.accountRows());
    action.accept(limits.rows, image.limitRows());
    action.accept(accounts.holds, image.holdRows());
    action.accept(reservations.rows, image.reservationRows());
    action.accept(reservations.bankCounts, image.reservationCountRows());
  }
}
