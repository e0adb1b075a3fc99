package io.kestrel.ledger;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The banks in order of admission, with the head of each one's feed and an index of their keys. */
final class BankTable {
  static final int COLUMN_COUNT = 2;

  private static final int LAST_POSITION = 1;

  final RowTable rows = new RowTable(COLUMN_COUNT);
  private final List<Bank> banks = new ArrayList<>();
  private final Set<PublicKey> keys = new HashSet<>();

  private long moveCount;

  /** The last view, or null if the set of bank IDs may have changed since. */
  private @Nullable BankView view;

  /** Whether a bank of {@link #view} has been replaced. */
  private boolean isViewStale;

  long getMoveCount() {
    return moveCount;
  }

  Bank getBank(int row) {
    return banks.get(row);
  }

  int getBankId(int row) {
    return (int) rows.getValue(row, RowTable.KEY);
  }

  @Nullable Bank findBank(int bankId) {
    int row = rows.findRow(bankId);
    return row == RowTable.NO_ROW ? null : banks.get(row);
  }

  /** Returns whether any bank has {@code key}, revoked or not. */
  boolean containsKey(PublicKey key) {
    return keys.contains(key);
  }

  int getKeyCount() {
    return keys.size();
  }

  List<Bank> listBanks() {
    return List.copyOf(banks);
  }

  /** Returns the same instance until a bank changes. */
  BankView getView() {
    if (view == null) {
      view = BankView.create(banks);
    } else if (isViewStale) {
      view = view.withBanks(banks);
    }
    isViewStale = false;
    return view;
  }

  /** Adds {@code bank}, or replaces the one with its ID. */
  void putBank(Bank bank) {
    int row = rows.findRow(bank.bankId());
    if (row == RowTable.NO_ROW) {
      rows.setValue(rows.addRow(bank.bankId()), LAST_POSITION, Entry.NO_POSITION);
      banks.add(bank);
      view = null;
    } else {
      moveCount += bank.homeGeneration() - banks.set(row, bank).homeGeneration();
      isViewStale = true;
    }
    indexKeys(bank);
  }

  void replaceSuspensions(Suspension current, Suspension replacement) {
    banks.replaceAll(
        bank -> bank.suspension() == current ? bank.withSuspension(replacement) : bank);
    isViewStale = true;
  }

  /** Replaces all banks; the caller resets {@link #rows} to match. */
  void replaceBanks(List<Bank> newBanks) {
    banks.clear();
    banks.addAll(newBanks);
    view = null;
    moveCount = banks.stream().mapToLong(Bank::homeGeneration).sum();
    keys.clear();
    banks.forEach(this::indexKeys);
  }

  long getLastPosition(int row) {
    return rows.getValue(row, LAST_POSITION);
  }

  /** Appends {@code position} to the bank's feed; returns the distance to the previous entry. */
  long linkEntry(int row, long position) {
    return rows.advanceValue(row, LAST_POSITION, position);
  }

  private void indexKeys(Bank bank) {
    bank.keys().forEach(key -> keys.add(key.publicKey()));
  }
}
