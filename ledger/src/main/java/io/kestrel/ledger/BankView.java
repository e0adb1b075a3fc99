package io.kestrel.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable copy of the banks of a {@link BankTable}. */
final class BankView {
  private final List<Bank> banks;

  /** Maps each bank ID to its index in {@link #banks}. Never written after its construction. */
  private final RowTable bankIds;

  private BankView(List<Bank> banks, RowTable bankIds) {
    this.banks = List.copyOf(banks);
    this.bankIds = bankIds;
  }

  static BankView create(List<Bank> banks) {
    RowTable bankIds = new RowTable(1);
    banks.forEach(bank -> bankIds.addRow(bank.bankId()));
    return new BankView(banks, bankIds);
  }

  /** Returns a view of {@code newBanks}, which have the same IDs in the same order. */
  BankView withBanks(List<Bank> newBanks) {
    return new BankView(newBanks, bankIds);
  }

  @Nullable Bank findBank(int bankId) {
    int row = bankIds.findRow(bankId);
    return row == RowTable.NO_ROW ? null : banks.get(row);
  }

  List<Bank> listBanks() {
    return banks;
  }
}
